# E-4: `keylane chaos` had lost checks

**Found by** a model's review of the changed tests. The runs below had three workers and 2,000 payments/s on four cores, unless they are random.

| What changed | Now | Result |
|---|---|---|
| Random faults lost their task buffers of 2 MiB with the two settings (`63a2ec98`). | The settings are back with their former defaults, and random faults use 2 MiB. | Seeds 2201 and 2202 pass: 10 minutes each with TLS, one in transactions, 2.4 million records. |
| A slowdown of 90 s instead of 45 s diluted the p99 (`30bf1e50`). | The limits apply both until 45 s and until the end. | `throttled_worker` meets all four. |
| `starved_worker` passed without an exclusion. | Each busy loop has its own session. `severely_starved_worker` has 60 loops and requires the exclusion. | It is excluded; the p99 is 321 ms after 15 s. `starved_worker` misses a normal p99: 294 instead of 250 ms, with one of the four cores taken. |
| A deposed broker needed no finding (`4659378a`). | It needs one if a gap exceeds 3.5 s. | Gaps were 0.4 to 2.2 s. |

**Why the old check of deposed brokers was wrong.** It required `status` to report a delay, which it does after 3 s, in a case whose gap may not exceed 2 s. A run with a gap of 1.7 s had no such finding, and rightly so.
The replacement requires the finding whenever the delay exists.

**The worker was not starved.** With 60 busy loops, the first run showed a p99 of 0.7 s and no exclusion, which looked like a fault of the detector. Linux's autogrouping divides a core among sessions. Each node has its own,
and the loops shared one, so the worker kept half of the core however many loops there were.
