# A record with an unwrapped part read misspelled fields as null

**Found by** a model's independent test of the fixes of JSON, dead letters and exports. `card_id` and `stret` left `cardId` and `street` null, although the same class with fields refused them.

**Cause.** Jackson buffers the fields for an unwrapped parameter of a constructor without the end of their object, and `FieldNameCheck` checked only objects that had ended.

**Fix.** The end of that buffer ends the object. Two leads had related causes. A field that a part only writes is now known with its prefix, so it is not taken for a misspelling. An unwrapped record with a primitive reads as null if it lacks all of its fields, which is how Jackson writes null.

Such a record is still refused if it has unwrapped parts of its own or an any-setter, since null could drop their fields.

**Test.** `WrittenInputTest`.

**Cost.** The parts of a record now have the checks of other objects; not measured.
