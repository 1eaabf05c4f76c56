# The pages of a log repair had no memory budget

Found by a model's review of the journal, where small storage nodes had run out of heap.

**Symptom.** Not reproduced on real processes. By the code, each job could have 8 MiB and one more record in flight from each peer, whatever the heap.

**Cause.** The sender chose the size of a page, and nothing counted the open requests of a node.

**Fix.** A request reserves its page from one budget per node, which is half of the backlog limit and so shrinks with the node's memory. The sender ends the page within that size.
A request gets half of what is left, and at least 64 KiB. Fixed slots were rejected, because requests to an absent peer would hold them until their timeouts.

**Limit.** A page has at least one record, however large. Like the other buffer budgets, this one follows the node's memory limit and not an explicit `-Xmx`.

**Test.** `LogRepairRateTest.sharesOnePageBudgetAmongJobs`. **Cost.** Smaller pages when a small node repairs several jobs. Not measured.
