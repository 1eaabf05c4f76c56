# Five coordinators

## Problem

`cluster.coordinators` accepted five names, but a restarted coordinator needed the answers of all four others. While one was down, each restart removed a vote for good.

## Decision

The answers of verified peers suffice if they are a majority of all coordinators. With three, that is still both peers. This rule alone would lose commits in two cases:

| Case | Remedy |
|---|---|
| The leader still counts a forgotten acknowledgment of an entry that no answering peer has. | The leader must be among those that have answered. |
| A voter restarts and rejoins through three peers that have not heard of the election yet. Its forgotten vote then completes a majority. | The vote that completes a majority counts only if all its voters still run the same process (`VoteTally`). A second reader showed that confirming only the earlier ones elects two leaders, if replies are reordered. |

Both follow from reasoning, and have unit tests. `FiveCoordinatorsTest` runs Ratis itself.

## Limits

- Five coordinators in three zones put two in one zone. Its outage and a restart leave two verified ones, and the last commits may be only on the other three. Continuing
  would mean trusting the restarted disk. So five coordinators need five zones.
- Peers are asked one after another, so a dead one delays the rejoining by 5 s. Commits continue meanwhile.
- The members cannot change, so a cluster of three cannot grow to five.
