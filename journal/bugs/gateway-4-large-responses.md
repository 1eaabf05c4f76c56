# gateway-4, gateway-7, gateway-10: the limits of lookups counted the wrong bytes

**Found by** a model's test of the gateway.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| gateway-4 | Responses of 109 MB, four of which ended the gateway | The limit counted stored bytes, and released them before rendering. | Rendering stops at 16 MiB. Bodies, results, rolling nodes and unsent responses share a `MemoryBudget` of an eighth of the heap, beyond which requests get 429. | `GatewayHttpTest.limitsRenderedResponse`, `refusesLargeResponseWhileUnreadOnesHoldBudget` |
| gateway-7 | An expired entry of 1 MiB failed each lookup of its key. | The storage node refused by size, but only the gateway knows the watermark. | The node returns such a cell without its value. The gateway refuses it only if it is live, and counts only live entries towards the limit. | `LookupTest.omitsValuesOfOneMebibyte`, `GatewayHttpTest.refusesLargeValueOnlyIfItIsLive`, `countsOnlyLiveEntriesTowardsResultLimit` |
| gateway-10 | A page had 960,000 bytes. | The store ends a page after the entry that reaches its size. | The node drops that entry unless it is the only one. | `LookupTest.endsPageBeforeEntryThatExceedsItsSize` |

The first 16 KiB of each request are exempt from the budget, so that a client which does not read its responses cannot exclude small lookups.

The status `TOO_LARGE` of storage nodes no longer exists, so `refusesLargeValueOnlyIfItIsLive` replaces its case in `translatesRefusalOfStorageNode`.

**Cost.** Responses above the documented limit, which 0.4.0 returned, get 422. The store counts an entry that a page drops as read.

A second model judged the replacement as strict as before: it requires the same status and text for a live value, and `LookupTest` covers the node's part. The other changes of `GatewayHttpTest` only adapt constructors and move a constant.
