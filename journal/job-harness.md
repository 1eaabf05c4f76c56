# The job test harness

**Problem.** A synchronous test driver hides the two mistakes that this API invites: an impure body, and an assumed order between keys.

| Option | Outcome |
|---|---|
| One task on a fake state client | Not built. It would repeat checkpoints, recovery, the exchange and the catalog's checks. |
| The simulation's runtime under the real worker, storage node and coordinator | Chosen. The simulated loop, disk and store moved to the main sources. The tutorial's four tests take 3 s together. |

The wall clock is separate from virtual time, because a month of 100 ms checkpoints would take hours to simulate. An external call is
awaited in real time, because virtual time would pass its timeout before another thread could answer.

**Purity.** Comparing the output of two seeds finds an impure body only by luck, and cannot name it. The harness instead runs the body
again just before its callback, and compares the requested reads and the callback's captured values by reflection. It also compares the
function's fields before and after. Objects of libraries are opaque, because their caches change without harm. The first version failed
on `CollectionFuture.map`, which is legal in a body: its recording proxy now runs default methods.

The harness has no notion of CPU time, so it missed the flow control faults in bounded-input.md.
