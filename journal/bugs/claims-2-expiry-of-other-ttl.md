# claims-2: `state get` and `state export` printed the expiry of another TTL

**Found by** a model's independent test of the fix of operator-1, which lets these commands use the `--config` of another job. With a TTL of 5 s in that file and 1 s in the job, an entry that expires at 1000 had `"expiry":5000`.
A `--class-path` with another TTL has the same cause. The code of 0.4.0 has it too. Stored state was right, and an import of an export ignores the field.

**Cause.** The command extends the stored catalog with its own declarations, as an upgrade does, and converted each cell's expiry with that catalog.

**Fix.** `EntryRenderer` converts it with the checkpoint's catalog.

**Test.** `ExportedExpiryTest`. **Cost.** None.
