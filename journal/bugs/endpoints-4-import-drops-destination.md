# endpoints-4: an import for a version without one destination discarded its committed output

**Found by** a model's independent test of the connectors of 0.4.0. A rolling archive got 0 of 100 committed results, and the import retired the job that held them.

**Cause.** The import looked for the pending epochs only in the importing version's destinations, and not at all for a version without sinks.

**Fix.** `PendingOutput` requires that each destination has the epochs, and that there are as many destinations as the stream's progress states. That count is stored since a job can have several, so exports of 0.4.0 are covered too.
A version without sinks is refused if anything is pending. Both rules also apply to the replaced job, if the header names no pending epochs.
That check now precedes the first marker in any destination; before, the first destination was marked although the second refused.

**Rejected.** Counting distinct destination indexes: the marker of an interrupted import has no index, so its repetition would be refused.

**Test.** `ImportGuardTest.refusesPendingOutputUnlessVersionHasEachDestination`.

**Cost.** After a crash, such an import is refused even if the missing destination has all output, because nothing shows that. A start and stop of the job, or the documented edit of the header, permits it.
