# ports-1: the argument mask garbled ordinary usage errors

**Found by** a model's test of the fix of [gateway-13](gateway-13-transformed-argument.md), which caused it. With wrong options, the fraud job printed `<hidden> options`, `--window-ms=<hidden>` and
`must be from <hidden> to <hidden>`. A message of 20,000 computed words gave a `StackOverflowError`.

**Cause.** A constant that ended within a word, as `Unknown option` before `s`, counted for nothing. Numbers and single characters were no constants. A repeated group of a regular expression merged the placeholders recursively.

**Fix.** Such a constant keeps its whole words; an argument's value does not, because only the whole value is masked afterwards. The `int` and `long` constants of the classes, 0, 1 and the number of arguments stay.
The merge has no group. The fraud job's label `N` is `MILLIS`.

**Tests.** `JobsTest.showsTextThatNoArgumentDetermines`, and `--list` of `hidesTransformedArguments`, failed before. `hidesInnerWordsOfExtendedArgument` guards the new rule.

**Cost.** None. Inline limits from 2 to 32,767 are not in a class's constant pool, so a message that formats them still hides them.
