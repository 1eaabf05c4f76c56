# JobHarness accepted a renamed source

**Found by** a model's independent test of the connectors. `upgradeJob` passed for an upgrade that fails on a cluster.

**Cause.** A cluster detects a rename by the input's identity, and the harness used the source's name for that.

**Fix.** All sources other than placeholders have one identity.

**Test.** `MemorySourceTest.refusesRenamedSourceUnlessItsRemovalIsConfirmed`

**Cost.** The harness opens no connector, so it also asks for `confirmRemoval` if the new source reads other input.
