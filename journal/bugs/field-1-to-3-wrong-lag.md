# field-1 to field-3: wrong lag in `status` and in consumer groups

**Found by** a model that tried other projects' public reports.

| | Cause | Fix | Test |
|---|---|---|---|
| 1. Records beyond `endAtOffsets` counted as lag. | `BoundedReader` forwarded the topic's end offset. | It returns at most its own. | `BoundedTopicTest.omitsPausedPartition` |
| 2. A group with an active member kept later sources from committing offsets. | One `try` and one back-off covered all sources. | Each source has its own, and the warning names it. | `OffsetCopyScenarioTest` |
| 3. After bounded input, `keylane run` left a lag. | The last offsets waited for the interval of 1 s, and the process ended first. | Closing a worker commits them, and waits up to 2 s. | Only with real processes |
