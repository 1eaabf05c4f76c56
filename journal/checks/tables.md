# Tables, joins and patterns after their fixes

A model that wrote none of the fixes tested them on a busy machine, so it judged no time limits.

| Tried | Result |
|---|---|
| 595 pairs of a file and a row class, read with 0.4.0 and with the fixes: 400 random CSV files; Parquet of pyarrow, DuckDB, Polars and fastparquet; Jackson's annotations | [tables-1, -2 and -3](../bugs/tables-1-annotated-targets.md), fixed; each shown with `keylane run` |
| 10,164 CSV files with one malformed row | Only that row is invalid, unless it and the next line both have an unpaired quote. Then the next row is a dead letter too. |
| 64 variants of a CSV file; 3 partitioned datasets; a Delta Lake table behind a symbolic link | No misread |
| Joins, patterns and orderings against a model, from a stop of 0.4.0 and through a crash | 210,356 equal results |
| A pattern and a join from 0.4.0's data directory (aligned) and export (elastic), through 3 changed exclusions and other key group counts | 1,343 matches and 102,488 pairs equal the model's; no expired record stays |
| Both removed, restored from a savepoint, and declared again | Equal. An import instead drops their state, as documented. |
| A join whose end offsets are raised 3 times, from 0.4.0 and through an import | 18,359 equal pairs |
| One seed each of the random backfills, hybrid sources and operations | One difference: the model still expects that a lengthened TTL discards a new entry, as in 0.4.0. |

**Read only.** A pattern with an exclusion now keys the records that fit no step, so one without a key fails; that has an upgrade step.

**Changed tests** are as strict as before. That of features-4 has another schedule, since its former one now processes the record before the skip. It fails without the fix.

**Leads.**
- A payload that is no longer than its removed header, such as 5 bytes after a schema id, restarts the job instead of becoming a dead letter.
- A Delta Lake table that was only appended to is refused once its first commit has expired.
- Once, `cluster start` found the coordinator's port in use after `cluster stop` of a finished job. A second run on other ports passed, and the port's owner is unknown.
- Not run: features-13, recovery-6, overload-3, rolling-1, listed-7, listed-12, inputs-8, and Parquet files near the memory limit.
