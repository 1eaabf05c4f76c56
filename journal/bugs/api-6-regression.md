# api-6 again: an unreadable keyed record restarts the job (open)

**Found by** one run of all earlier scripts on `2a5d76f7`. `unreadable_keyed_record_stops_job.py` exits with 1: five attempts, no dead letter. Release 0.4.0 passed it, and no test in CI fails.

**Steps.** A job with dead letters runs on four tasks. Its record format omits an amount of 0, and refuses such a record when another task reads it.

**Suspected cause,** from reading only: since `53e9fe24` (listed-12), a format's error declares a record invalid only if the step's input contains the refused bytes. A record that cannot be deserialized has no such input.

**Fix.** None was tried, and it has no expected failure yet.
