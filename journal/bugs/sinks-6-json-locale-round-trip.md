# Some language tags changed, and two locale keys shared state

**Found by** a model's independent test of the fix of sinks-3.

**Symptom.** `und-Latn` and `und-Cyrl` were one key, which they were not in 0.2.0. `en-US-u-ca-gregory-x-foo` reached the function as `en-US`. `ca-valencia` had the country `VALENCIA`.

**Cause.** The fix of sinks-3 returned locales that Jackson cannot read back from `Locale.toString`, which is empty without a language and country. It did not cover a variant without a country.

**Fix.** Such a variant is parsed as part of a language tag. A tag whose locale does not read back is refused. Writing language tags instead would change the bytes of stored keys. The keys of a stored map are no longer corrected, as in 0.2.0. A `Locale` that the job's code builds is written and read as in 0.2.0, so it can still lose such parts.

**Test.** `AnnotatedInputTest`: `refusesLanguageTagThatCannotBeReadBack`, `keepsLanguageTagThroughInputStateAndOutput` and `readsStoredLocaleWithoutCorrection`. `failsToStoreLocaleWithOnlyScript` is expected to fail.

**Cost.** These tags, which 0.2.0 accepted with a changed value, are malformed input. A corrected tag is parsed once more. Not measured.

**Completed in 0.4.0.** `LocaleCheck` refuses the write of such a locale too, as a value, a key or a map key. Writing a language tag only for these locales was rejected:
stored text with a hyphen is read without correction, so it would need a new format. Each written locale is parsed once; not measured.
`AnnotatedInputTest.refusesToWriteLocaleThatCannotBeReadBack` replaces the expected failure, and `storesEachAvailableLocale` shows that no locale of the JDK is refused.

The refusal was first an `InvalidRecordException`. A job that stored one constant locale then turned 100 of 100 valid records into dead letters, so it now fails the attempt.
Logs then hid the refusal's message, since a factory method of Jackson created the exception. `LocaleCheck` now creates it.
