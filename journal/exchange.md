# Exchange

## Problem

Barriers and watermarks between all pairs of 1,000 tasks would be a million messages per checkpoint. The transport may
lose messages, and a reconnect should not roll the job back. These decisions were made by reasoning; their CPU cost has not
been compared with the alternatives.

## Decisions

- **One aligner, used twice.** Combining local tasks at the sender and combining workers at the receiver are the same
  problem: hold what follows an early barrier, and take the minimum watermark within the open epoch. With 100 workers and
  1,000 tasks, a 100 ms epoch without records costs one barrier and one acknowledgment per ordered pair: 19,800 messages.
- **Credits travel inside the reliable stream.** On unreliable acknowledgments, the loss of the last credit would stop the
  sender for ever, unless it probed. In the stream, they need no timer. A credit alone causes a frame only at a quarter of
  the window, so the sender can never be exhausted by credit that the receiver has not reported.
- **Watermarks are released every 20 ms, and at each barrier.** Output is visible only at a checkpoint, so a faster
  watermark would only wake tasks.
- **Frames that precede the assignment are kept.** Workers learn of an attempt at slightly different times, and a
  retransmission would add 100 ms to most failovers.
- **A mailbox limits wake-ups.** Storage answers in many small messages. Waking the task for each would cost a thread
  switch per message, so a busy task collects them once per millisecond. That adds 0.5 ms to a read on average. An idle task
  is woken at once, and so is any task for a barrier or a stage acknowledgment.

## Checks

The randomized test fails in 8 of 14 cases when a held watermark is applied early.
