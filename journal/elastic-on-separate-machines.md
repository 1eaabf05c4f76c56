# Elastic checkpoints on separate machines

## Questions

On one machine, all processes share the hypervisor's stalls, and loopback replaces the network. So only separate machines can answer these:

1. Do elastic checkpoints with local recovery meet the p99 of 200 ms at one eighth of the user's size, and what do they cost in CPU time?
2. Do other cards keep getting scores when a worker's machine disappears without closing its connections?
3. Does the job keep up with 2 million events/s on 50 workers, where 0.3.0 processed 1.26 million? One eighth cannot answer that: both modes keep up there.
