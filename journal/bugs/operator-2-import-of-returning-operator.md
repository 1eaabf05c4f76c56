# operator-2: an import dropped the backlog of a pipeline that was declared again

**Found by** a model's independent test of the operator's tools.

**Symptom.** A source and its window were removed, and the job was later exported and imported for the version with both. 990 of the source's 1,000 waiting records were dropped as late.

**Cause.** The header listed removed operators and sources like declared ones, so the operator started at `min_watermark`, and its source at its old offset.

**Fix.** The header marks a removed operator, and has the watermark of its removal. An import restarts the key groups' watermarks if it adds an operator, and a source is new or behind `min_watermark`.
It does not for every added operator, as an upgrade does, since the lines of an import may hold a renamed operator's state.
A header of 0.1.0 lists no operators, so the import cannot tell which are new. If the job adds a source, it is refused until they are listed.

**What remains.** Exports of 0.1.0 and 0.2.0 do not mark a removed operator. Their header equals that of a declared operator with an idle source, whose fired windows would open again if its watermark restarted.
A refusal would reject every such export with an idle partition.

**Tests.** `ExportHeaderTest.keepsWatermarkOfRemovedOperatorBehindThoseOfKeyGroups`, `ExportRoundTripTest.restartsWatermarkOnlyForAddedOperatorWithSourceThatIsBehind` and `refusesAddedSourceUntilHeaderOfFirstReleaseListsOperators`. The import [now refuses](imports-9-exports-of-early-releases.md) such an export of an earlier release.

**Cost.** One more optional field in export format 3.
