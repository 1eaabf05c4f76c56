# Kafka's OAuth handler could not be loaded

**Cause.** Its default validator needs jose4j, which kafka-clients does not declare. Redaction then hid the class name, because only the `NoClassDefFoundError` counted as safe, and not its cause.

**Fix.** `keylane-kafka` depends on jose4j and Jackson, which the OAuth sources import. Another default validator would have left Kafka's documented one broken.
A missing class is named if code refers to it, or if Keylane or its clients look it up. A name that user code looks up may come from a record, and stays hidden.

**Tests.** `DeploymentIT.shipsLibrariesOfKafkaOauthLogin`, `RedactedExceptionTest.namesMissingClassUnlessUserCodeHasLookedItUp`.

**Independent attempt.** `RedactedExceptionTest` fails without the fix. The `lib` directory of 0.3.0 lacks the jar that `DeploymentIT` requires.
