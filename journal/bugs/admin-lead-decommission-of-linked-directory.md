# A dead node with a linked data directory counted as wiped

**Found by** a model's reading of the code, in an independent test of the operator's tools.

**Cause.** `cluster decommission --dir` deleted only the symbolic link, and marked the node as wiped. Later erasures skipped its files and exited with 0.

**Fix.** A node with a symbolic link in or as its data directory is not marked, and the command says to delete those files and to pass `--data-destroyed`. Following the links was rejected, since their targets may hold other files.

**Test.** `LocalClusterTest.findsDataBehindSymbolicLink`.

**Cost.** One more step for such a node.
