# An import accepted a changed window size

**Found by** a model's independent test of upgrades. An export of windows of 1 s was imported into a job with windows of 4 s, and the stored window never fired.

**Cause.** A window's parameters are in the format of its state's map key. The header had no format for such Base64 keys, so the import compared nothing.

**Fix.** `key_formats` lists each key and map key that is Base64, and the import refuses a difference. That covers size, slide, offset and gap, and a changed key serializer of the job's own.
The import also refuses Base64 values for a state that now holds strings, which took them as text.

An export of 0.2.0 does not say which windows it has, so its import cannot check them.

**Test.** `ExportRoundTripTest.refusesWindowsWithOtherParameters` and `refusesBase64AsValuesOfStrings`. **Cost.** None.
