# listed-16 (review-19): an import with edited panes gave wrong windows

**Found by** a code review and a model's test. All 7 later windows ignored a corrected pane. Without the lines of `pane-suffixes`, each attempt failed.

**Cause.** The import stored the states that derive from the panes, and the operator trusted them.

**Fix.** `DerivedWindowStates` names them, and an import omits them. The key's next window rebuilds them.

**Test.** `ExportRoundTripTest.omitsStatesThatDeriveFromPanes`.

**Cost.** One scan per key after an import.
