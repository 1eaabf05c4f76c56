# A pause turned calls that had succeeded into timeouts

**Found by** a model's independent test of the core. With pauses of 0.7 s, 385 of about 76,000 calls that returned a completed future timed out.

**Cause.** A response was queued on the task's loop, and a due timeout could overtake it.

**Fix.** The completing thread stores the result in the call, and the timeout delivers a stored result. A pause also stops the call's client, whose response may wait in a socket. So a timeout that is handled at least 20 ms late starts again, once.

**Test.** `CallTimeoutTest`

**Cost.** After a pause, or on a saturated task, a call can take one more timeout.
