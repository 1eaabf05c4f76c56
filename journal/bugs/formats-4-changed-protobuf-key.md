# A changed Protobuf key lost the state of each key

**Found by** a model's independent test of formats and files. After a field was added to the key's message, or renumbered, the job started and each balance began at 0.

**Cause.** The format of a key or map key was only the message's name.

**Fix.** `Serializer.getKeyFormat` describes the whole message, and must stay equal. The bare name of the earlier releases matches once, and is then replaced. An export lists the format in `key_formats`, since
its Base64 keys would be imported unchanged. [formats-12](formats-12-misread-state-changes.md) has the design.

**Tests.** `ProtobufKeyTest` and `StoredKeyTest.keepsTheBytesThroughAnImport`.

**Cost.** As for other keys, a harmless change such as a new enum constant needs an export and import.
