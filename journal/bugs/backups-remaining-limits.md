# Open limits of the fixes of savepoints and erasure

**Found by** the author of those fixes. A model that tested them wrote an expected failure for each, which has the steps. None was run on a cluster, and no fix was built.

| Id | Steps and result | Test |
|---|---|---|
| listed-17 | The wrapped key of a manifest of 0.4.0 replaces that of a later increment, whose edited manifest then needs no signature. | `ManifestEnvelopeTest.failsToRefuseEditedManifestWithWrappedKeyOfEarlierRelease` |

