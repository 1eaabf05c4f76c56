# Lane commits: the leader's side

**Problem.** With [lanes](lanes.md), a worker commits by its storage quorum, so Raft holds only a lower bound of the job's state. Every step of the leader took
that record for the state itself, and the leader took part in each epoch: 6,600 messages per second at full size.

## The seal is enforced by the state

`JobRecord.permitsUpdate` refuses each update with `needsSeal` while lanes may have unrecorded commits. The controller replaces such an update by `StartSeal`, and derives it again from the result.
So a planner that forgets the seal stalls, and loses nothing.

| Question | Options | Choice |
|---|---|---|
| Does a failure halt the job before its seal? | Halting first shows the failure earlier. But the halt decides whether the failed record is logged, and declines epochs that the seal may adopt. | The seal comes first. A halted job therefore never has unrecorded commits. |
| What describes a lane that has committed nothing since the record? | Its last report is unknown to a new leader, and its commit record may be trimmed. | The recovery point. It lacked only each lane's record counts, which each record now stores. |
| Which epochs of a seal's result have output? | Assuming all of them makes a later takeover require progress that no publisher has stored. | The commit record has the last such epoch. |
| How is a commit listed whose lowest epoch has been declined? | Without a record, the listing would omit visible output for as long as one lane stalls. | As a partial checkpoint after the last declined epoch. It counts as unaligned, so no pin names it. |
| When is an attempt without workers sealed? | At once would restart an attempt whose workers have only lost the leader. | After 2 s, or when a command waits. |
| May a running job's last checkpoint be pinned after 1 s? | That would need a seal, and so a restart. | No. The pin waits for its own epoch. |
| May an import replace a job whose seal cannot finish? | A restore after a lost shard must work. | After 5 s, the job's output counts as unknown, as after a lost log. |

`StartSeal` waits for the holders of the backup. In a log with lost entries, its position could not be compared with the backup's, and the restoration would never happen.

## Moves

Decision 4 of [lanes](lanes.md) seals only the moved lane. That needs a fence per shard in each part of storage that now compares a job's attempt: reads, repair, the discarding of aborted segments and log trimming.

**Built instead:** the leader seals all lanes, and starts a [continuation](local-recovery.md) from the result. Survivors keep their tasks, treat adopted epochs as durable, and restage the later ones.
Those keep their kind and commit record, and only Raft commits them until the continuation's first checkpoint. This pauses the survivors for two more Raft entries and three round trips to storage.
`SlowMachinesScenarioTest` still shows them less than 220 ms behind during a move, its limit from before. In a chaos run on four busy cores, nine seals took 15 to 129 ms from their first entry to their second.
The gap was not measured on separate machines.

A move now also works directly after a change of leader, because the moved lane's acknowledgment comes from the recovery point.

## Messages

`ControlTrafficScenarioTest -Dworkers=50 -Dstorage-nodes=48` counts the leader's messages in one simulated second, without those of Raft:

| Messages | Per second |
|---|---|
| Reports of workers and storage nodes | 980 |
| Directives, in answer to each second report | 490 |
| Phases, load, health and statistics | 300 |
| Backups and followers | 44 |
| **Total** | **1,814** |

The aim was 1,000. The rest is the heartbeat of 100 ms, on which the 400 ms and 1.5 s of the failure detector depend; it was not changed.
A routine record is not broadcast, which saves a computed 392 messages per second. A lane repeats its unrecorded acknowledgments only in each fifth report.

## The adaptive interval

Phases were counted back from an acknowledgment's arrival at the leader, which a lane now sends only with its heartbeat. They now count from each lane's own trigger.

The interval followed the 99th percentile of the **median** worker's phases. Without the wait for the leader, that stayed within the budget, and the interval grew to 89 ms while the p99 of all scores missed its target.
Each epoch now samples another worker, so the percentile is one over all output. `benchmarks/simulate --set=checkpoint.mode=elastic`, one run each:

| Sample | Epochs per second | p50 / p99, ms |
|---|---|---|
| The median worker | 11 | 187 / 325 |
| The median worker, with a fixed interval of 30 ms | 33 | 149 / 305 |
| Each worker in turn; this later build also pulls sections | 32 | 145 / 302 |

One slow worker among a few now shortens the interval for all, as with aligned checkpoints. That cost in CPU time was not measured.

## What a listing promises

`keylane checkpoints` raises a report number, waits for each lane's answer, and returns once the record covers their commits. A lane that does not answer is sealed when it counts as lost.
After 5 s the request fails, because an outdated list would be a wrong answer.

The time of a record follows the output, so `keylane chaos` cannot compare the two for lanes. It checks instead that no score was visible before a listing that lacks it began.

## The simulation

`LaneObserver` derives each lane's commits from the staged segments and the acknowledgments on the network. Output, applied segments and commit notices must not exceed them, and each seal must keep them.
When Raft records a vector, the model steps through consistent vectors up to it, so each state that a replica has applied is compared.

| Run | Seeds | Seals that adopted epochs | Moves | Violations |
|---|---|---|---|---|
| `runElasticSeed` | 0 to 1,000 | 563 | | 0 |
| `runExtendedSeed` | 0 to 149 | 70 | | 0 |
| `runLocalRecoverySeed` | 0 to 700 | 899 | 435 | 0 |
| `runAutoModeSeed` | 0 to 300 | 243 | 128 | 0 |

These ran on the builds that turned each part on. Of 802 further seeds on a later build, `runLocalRecoverySeed` 5,386 found a livelock. With storage slower than the timeout, the leader recorded declined
`JOB_WIDE` epochs as partial checkpoints. Each record permitted further triggers, which timed out too, so no aligned checkpoint completed and an erasure never began.
A declined epoch is now recorded only if a lane has committed one by itself.

Two more bugs came from reading the code:

- A live worker capped an adopted epoch at its own durable one, so a failed job kept committed output until its next attempt. It now publishes it.
- An import's first check could seal a job with a lost worker, which then got no attempt until the import's end. Only the last step holds it now.

On real processes, `keylane chaos --seed=12 --seconds=150 --rate=1000` passed with 3 workers, 4 storage nodes and local recovery. So did 23 end-to-end tests of nine classes in a build whose default was `elastic`.

`SealPlantedBugTest` has six simplifications, each with a scripted scenario: the recorded epoch, one answer, unverified answers, no tail copy, only the first shard, and adopted `JOB_WIDE` epochs.

Scenarios that assumed a Raft entry per commit had to change. None of their limits did.

| Scenario | Assumption | Now |
|---|---|---|
| A logged record at a crash | The receiver commits after the sender's record | Its frames are dropped until then |
| Open epochs of a slow worker or guest | The directive's trigger limits them | They are counted in the lane's reports |
| Uncommitted input on slow machines | The record is the commit | `CommittedInput` observes the quorums |
| Uncommitted records of a lost worker | Without reports, it commits nothing | Its segments reach only one replica |
| The watermark of a lost worker | The other lanes' watermarks pass it by themselves | Its partitions are withheld first, in a scenario of its own |
| No partial checkpoint during an import | An import detects commits by the record | The state refuses the import before a seal |
