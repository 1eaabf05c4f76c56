# Open limits of the fixes of savepoints and erasure

**Found by** the author of those fixes. A model that tested them wrote an expected failure for each, which has the steps. None was run on a cluster, and no fix was built.

| Id | Steps and result | Test |
|---|---|---|
| backups-remaining | A savepoint's name is reused after its deletion. The repeated PUTs of the former references and of a run arrive before the creation, and the repeated DELETE of that run after it. The confirmed savepoint lacks the run. | `BucketRaceTest.failsToKeepLaterSavepointWhenWritesAndDeletionOfRunAreRepeated` |
| backups-remaining | The name is reused on a server without conditional deletions, and a repeated DELETE removes the new manifest. | `failsToKeepLaterSavepointWhenUnconditionalDeletionIsRepeated` |
| backups-remaining | The unanswered manifest write of a failed command arrives after `savepoint delete`, and leaves a manifest without runs. | `failsToRejectManifestThatArrivesAfterDeletion` |
| backups-remaining | A bucket refuses all writes. `savepoint delete` removes the manifest, fails, and frees no run. Release 0.4.0 wrote nothing for a deletion. | `failsToDeleteRunsFromBucketThatRefusesWrites` |
| operator-6, erasure-4 | An S3 savepoint is interrupted twice, and keeps the replaced or erased runs of the first attempt. | `failsToDeleteOutdatedRunOfEarlierAttemptBeforeManifest` |
| erasure-5 | An import renames an operator, and the job gives the former name to another one. An erasure does not name the earlier savepoints. | `RenamedTargetsTest.failsToNameRenamedOperatorWhoseFormerNameIsDeclaredAgain` |
| operator-3 | A job is restored under another name, and that savepoint is deleted. An erasure omits the other savepoints of the former name. | `SavepointRegistryTest.failsToListSavepointOfFormerNameAfterRestoredOneIsDeleted` |
| listed-17 | The wrapped key of a manifest of 0.4.0 replaces that of a later increment, whose edited manifest then needs no signature. | `ManifestEnvelopeTest.failsToRefuseEditedManifestWithWrappedKeyOfEarlierRelease` |
| listed-19 | A copy of a local cluster takes the original's path, and its erasure rewrites the savepoints that 0.4.0 has registered. | `LocalClusterTest.failsToAttributeSavepointOfEarlierReleaseToOriginalWhenCopyTakesItsPath` |
| erasure-11 | A savepoint is deleted through another address of its S3 server, and stays listed. | `BucketUpdateTest.failsToRecognizeOtherAddressOfSameServer` |

An untried fix for operator-3: before a command removes the last location that links two names, it registers another savepoint of that instance under the present name.
