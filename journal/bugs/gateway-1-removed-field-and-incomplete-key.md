# A lookup invented a field's value, or a key's

**Found by** a model's independent test of the gateway.

**gateway-1.** After an upgrade removed `balance`, a running gateway returned it as 0. It treated its classes as the job's next version, for which the field is new.
The gateway and `state get` now refuse classes that have a field which the checkpoint lacks. An export still accepts them, because it is how state reaches a next version.

**gateway-3.** `{"account_id": "a"}` was answered for branch 0, and `state erase` would have erased that key. Keys were parsed with the import's rule for values.
`ValueJson.serializeArgument` now refuses JSON with fewer fields than the parsed key has. It compares counts, since annotations may give the fields other names.
`GatewayClient` thus gets status 400 for a key object with an ignored component; pass a map with all fields.

**Test.** `GatewayHttpTest.refusesStateFromWhichUpgradeHasRemovedField`, and two cases of `namesCauseOfRefusalWithoutKeyAndKeepsConnection`.
**Cost.** A gateway that is upgraded before its job answers 503 for a state with a new field, until the job's first checkpoint. A key's null fields must be written out.
