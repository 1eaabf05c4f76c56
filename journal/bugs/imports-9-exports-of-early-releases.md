# imports-9: exports of 0.1.0 and 0.2.0 lack what the import's checks need

**Problem.** In eight cases, such an export imported with late or unread input, or with changed values. The information does not exist.

**Fix.** `EarlyExportGuard` refuses the export if the importing job has something that the format could not describe. The fraud job has none.

| Case | The job has |
|---|---|
| [chains-1](chains-1-import-adds-chained-window.md) | A connection whose consumer does not trail its producer |
| [operator-2](operator-2-import-of-returning-operator.md) | A source with event time that is behind, if the export has another source |
| [imports-4](imports-4-input-after-end.md) | A source with an ended partition |
| [admin-4](admin-4-removed-protobuf-field-in-export.md) | Protobuf values; for 0.1.0, any Base64 values |
| [upgrade-10](upgrade-10-import-of-changed-windows.md) | Base64 keys, which include windows |
| [JSON units](tools-lead-exported-json-unit.md) | A pattern, unit, position or Avro logical type |
| [backup-5](backup-5-annotated-record-components.md) | A field that the former mapper could omit |
| [Tree keys](values-lead-double-in-tree-key.md) | A JSON key with a tree, `Object` or `Number` |

The remedy is a new export. If only the file remains, `--unchanged-job` declares that the job and the offsets are the exported ones. The import then records the formats, so later changes are checked.

| Rejected | Fault |
|---|---|
| No option | A job with a window could never open its only copy. |
| Refusing all JSON and Avro, or each annotated record | Plain fields and renamed components import exactly. |
| Refusing at the first entry of such a state | A large import would fail late, and name one cause at a time. |

**Failed attempt.** The guard first asked the bound serializer for its format, which describes no Protobuf fields. `ReleasedDataIT` found that. It now reads the catalog.

**Second bug.** The option skipped the guard even for a job with an operator that the header of 0.2.0 does not list, so an added producer's output was late.
The guard now runs then. A listed operator that the job lacks proves nothing, because 0.2.0 listed removed operators too.

**Limit.** The option cannot restore an omitted field or a key's notation, and keeps removed Protobuf fields.

**Tests.** `EarlyExportGuardTest` replaces four expected failures. `ReleasedDataIT` requires the refusal, and then the complete output with the option.
