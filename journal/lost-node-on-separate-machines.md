# A lost storage node, on separate machines

**Question.** With state 50 times memory, does the job keep up when one of three storage nodes is killed, and during its rebuild? On one machine the nodes share a disk and its page cache, so only
separate machines repeat the run in which 0.5.0 fell to 19,200 events/s. It takes 3 workers and 3 storage nodes.
