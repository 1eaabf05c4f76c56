# savepoints-3: an export that was resumed after an upgrade swapped fields

**Found by** a model's independent test of the savepoints of 0.4.0. 55 of 100 sessions had their amount and count exchanged.

**Cause.** The output directory was identified by the savepoint alone. Finished key groups had the Base64 of one job version, and the header the formats of another.

**Fix.** The directory's marker and each part's name include the export's format version and the declared format of each key and value. Another version is refused, and the finished work stays valid for the first.

**Rejected.** Converting those parts again: machines with different jars would overwrite each other's files after both had recorded them as finished.

**Limit.** A mixed export that 0.4.0 has completed records nothing that shows it. Export its savepoint again.

**Test.** `SavepointExporterTest`.

**Cost.** An export that 0.4.0 began must start again in an empty directory.
