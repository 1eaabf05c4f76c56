# Open limits of the fixes of savepoints and erasure

**Found by** the author of those fixes. A model that tested them wrote an expected failure for each, which has the steps. None was run on a cluster, and no fix was built.

| Id | Steps and result | Test |
|---|---|---|
| backups-remaining | A savepoint's name is reused after its deletion. The repeated PUTs of the former references and of a run arrive before the creation, and the repeated DELETE of that run after it. The confirmed savepoint lacks the run. | `BucketRaceTest.failsToKeepLaterSavepointWhenWritesAndDeletionOfRunAreRepeated` |
| backups-remaining | The name is reused on a server without conditional deletions, and a repeated DELETE removes the new manifest. | `failsToKeepLaterSavepointWhenUnconditionalDeletionIsRepeated` |
| backups-remaining | The unanswered manifest write of a failed command arrives after `savepoint delete`, and leaves a manifest without runs. | `failsToRejectManifestThatArrivesAfterDeletion` |
| backups-remaining | A bucket refuses all writes. `savepoint delete` removes the manifest, fails, and frees no run. Release 0.4.0 wrote nothing for a deletion. | `failsToDeleteRunsFromBucketThatRefusesWrites` |
| operator-6, erasure-4 | An S3 savepoint is interrupted twice, and keeps the replaced or erased runs of the first attempt. | `failsToDeleteOutdatedRunOfEarlierAttemptBeforeManifest` |
| listed-17 | The wrapped key of a manifest of 0.4.0 replaces that of a later increment, whose edited manifest then needs no signature. | `ManifestEnvelopeTest.failsToRefuseEditedManifestWithWrappedKeyOfEarlierRelease` |

