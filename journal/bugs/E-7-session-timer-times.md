# E-7: `ReleasedDataIT` ignored the times of session timers

**Found by** a model's review of the changed tests.

**What changed.** After a failure under load, `197eab10` removed the time of each session timer from both sides of the comparison with the released state. Any time passed, also one that never fires or fires late.

**Why the old check was wrong.** A record that extends a session changes no timer. The timer moves to the session's current end when it becomes due, so its time depends on how many records had run when that watermark arrived.
The fixture's last sessions have up to three right times each, and the old check accepted one of them.

**Replacement.** Each key must still have exactly the timers of the released state. Each time must now be one gap after a record of that key, to the millisecond, and above the final watermark.
These are exactly the times that some arrival of watermarks produces. The product is unchanged.
