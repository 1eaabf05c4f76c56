# Lanes: the protocol, its messages and its formats

**Problem.** At full size, half of a typical elastic epoch is a wait for the leader, which 6,600 messages per second saturate
([where-time-goes](where-time-goes.md)). A lane, which is some partitions with their key groups, tasks and one output stream, must commit by its own storage quorum,
get remote records from storage, and move alone.

## Decision 1: the epoch number is the tick

The first design gave each lane its own epoch numbers, and a separate tick from a hybrid logical clock. These options were compared by reading the code; none was timed.

| Option | What must change | Verdict |
|---|---|---|
| Independent numbers, and a tick | Log trimming, flush boundaries and scrubs compare one epoch across shards. Pins, savepoints, exports and `min_checkpoint` name one checkpoint. All would need a vector. A new layout would pad a difference that grows without bound. | Rejected |
| The number is a clock time, with gaps | Tasks, the publisher, the log and the store assume that an epoch follows its parent. | Rejected |
| **Consecutive numbers that follow a logical clock** | A lane closes epochs by its own timer, and catches up with the highest number that it hears of. No stored identifier changes. | **Chosen** |

The cost: a lane that has stalled for 2 s closes about 60 nearly empty epochs, and each epoch still has a segment per shard. In return, no clock time is compared between machines, so skew cannot refuse a cut, and
the lowest tip of a lane's shards is always a whole epoch. A lane may still choose the moment of its barrier, such as just after a fetch.

## Decision 2: three kinds of epochs

| `EpochKind` | Admits | Commits by | Use |
|---|---|---|---|
| `LANE` | Committed records of other lanes | Its storage quorum, once its parent is committed | Normal operation |
| `CUT` | All records of all lanes through the previous epoch, and no later one. It reads no input. | Likewise | Pins, stops, handovers, idle jobs, the end of input |
| `JOB_WIDE` | Also uncommitted records | One Raft entry for all lanes | An attempt's first epoch, replays and tools; every epoch that was aligned, until cuts replace it |

A cut at epoch P is two barriers in a row, P - 1 and P. Epoch P waits until the lane has admitted epoch P - 1 of each sender. So no source has to pause, and epoch P has no record for another lane.
If every lane does that, the vector (P, ..., P) is an aligned checkpoint with one identifier, and no tool changes. A lane that has passed P - 1, has admitted a later epoch or has waited too long closes P as a `LANE` epoch,
and the leader names a later cut. A cut is therefore never needed for safety: the acknowledgments show whether it is exact.

## Decision 3: Raft records commits, and a seal ends them

Workers report their acknowledgments as before, and the leader records a consistent vector about four times a second. That record is only a lower bound. It releases outboxes, and ends shard moves.

The outbox of a lane's first shard starts with a `CommitRecord`: the epoch's acknowledgment, and the lane's `JOB_WIDE` epochs that it did not know to be committed.
Storage keeps and repairs all outboxes after the recorded epoch, so the record needs no entry in the store.

Nothing may take the recorded vector for the job's state before a **seal**: no new attempt, edit, skip, stop, replacement by an import, or pin of the last checkpoint.

1. Raft records that the attempt is sealed, and the backup of that entry is synced.
2. The leader sends `SealRequest`. A replica then refuses the attempt's segments for those shards, and reports its tips, including unsynced segments.
3. Each replica set of each shard needs two verified answers, or all three. An operator's declaration that a node is lost stands for that node's answer.
4. A lane's candidate is the lowest, over its shards, of the highest tip of the attempt; and at least the recorded epoch.
5. The leader reads the candidate's commit record. If that lists a `JOB_WIDE` epoch after the recorded one, the candidate becomes the epoch before the first such one.
6. `TailRequest` makes two replicas of each replica set hold the candidate durably. Neither this nor the read is a commit notice.
7. One Raft entry records the result. Only that entry decides, so two leaders may seal the same attempt, and select different candidates.

The leader runs the seal, not the lane's next owner, because commands need it for a job without workers, and the next layout is planned from its offsets.

A restarted replica acknowledges and answers nothing until a leader whose term a majority has confirmed has told it the fences. It has a random **verification token**, which it renews whenever it loses a logged segment.
A writer copies the token that it last saw into each epoch that it stages later. A shard is **verified** when its chain has an epoch with the current token, because that epoch follows all that the replica ever acknowledged.

## Decision 4: a move takes the next attempt number

A `CheckpointId` names one content, and storage relies on that everywhere. A separate generation beside it would give two segments the same identifier.
So a moved lane continues under the job's next attempt number, and fences are per shard. Each other lane adopts that number at its next epoch, after its staged epochs have committed. It stages nothing again,
so its chain stays linear, and soon all shards have common commits again.

Only the model has this so far. The product [seals all lanes](lane-commits.md) for a move, and storage keeps its job-wide fence.

## The model

`tests/models/lanes/check.py` checks these decisions, with pulled sections, a lookup of each committed epoch, and chains with timers. It found no violation in 50,000 seeds, with 146,747 seals (29,157 of which adopted
an epoch that no writer knew to be committed), 43,963 moves of lanes and 15,139 of shards, and 63,989 exports. It has a counterexample for each of 35 simplifications, two of them scripted.
It does not model changes of the layout, replays, idle partitions, memory limits or `enrich`, and P5 only as far as each run must finish under the limits of open epochs and of the lead.

What it showed about the design above:

| Find | Rule |
|---|---|
| A delayed `TailRequest` replaced segments of the next attempt, in 11 of the first 3,000 seeds. Its fence, the sealed attempt plus one, equals that attempt. | A tail copy never replaces a later attempt's segments. |
| The result of one lane's seal had a cursor beyond the sender's recorded epoch. The release then deleted the commit record that the sender's own seal needed. | The released epoch is at most the recorded one. |
| A report that is recorded during a seal commits a `JOB_WIDE` epoch, and so frees later ones that the seal has dropped. | Nothing is recorded between a seal's entry and its result. |
| A `JOB_WIDE` epoch may have read a writer that a move has replaced since. | It commits only if no lane is sealed or has moved after it. Otherwise all lanes restart. |
| In a chain, a timer's output with its lane's own epoch as its tick sorts after outputs of records that the lane runs later. | Timers fire while the frontier advances, and their output sorts last within the frontier's tick. A cut takes one epoch without input per depth. |

Wrong guesses: the cap of the released epoch seemed redundant, because 4,000 seeds passed without it; seed 12,287 did not. A seal that asks only one replica set of a joint move seemed unsafe, but has no counterexample,
since the model's writers reach a learner only once the move is joint. The product's learners get segments earlier, so it asks both sets.

## Messages and formats

| Name | Change |
|---|---|
| `WorkerDirective.permitsLaneCommits` | Once true, later unaligned epochs of the attempt are `LANE` epochs. |
| `WorkerDirective.schedule` | While the newest directive has one, the lane closes epochs itself. It has the interval, the limits, and the next cut. |
| `StageRequest.kind`, `laneCommit`, `verificationToken`; `StageResponse.verificationToken` | The commit notice, the pins that may follow, and verification |
| `Frame.committedEpoch` | The commit notice for pushed records |
| `SealMessage` | Seals, tail copies and commit records |
| `StorageJobDirective.shardFences` | By shard, the lowest attempt that may stage |
| Outbox, version 4 | The commit record, and then the outbox of versions 1 to 3 |
| Raft entries, version 6 | The seal and its result |

## At full size

**Question.** With quorum commits, no restart for load and neither wait for Kafka, what is the p99 at 2 million events/s, and which wait is now the longest? One machine has neither 50 workers on one leader, nor
costly packets, nor stolen CPU time, and the simulation models those only from older traces. So it takes the 157 machines of [where-time-goes](where-time-goes.md), which has the answer.

**Second question.** Do pulled sections work and pay at 50 lanes, and does each result appear exactly once when a storage node, the leader and a worker are killed there? Pulls start above 12 lanes, which one machine
cannot run at this rate, and the first run's fault was not verified.
