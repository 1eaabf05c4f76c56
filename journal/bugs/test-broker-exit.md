# A Kafka broker of `FaultyBrokerTest` ended once

**Found by** CI on `91e2fa91`. Broker 3 ended within a second after a partition had been added through it, at about the time of its SIGSTOP. The next CI run of that commit passed, as did 116 runs of the test, which explains nothing.

**Cause.** Unknown. The broker runs no code of Keylane's runtime, and its log was deleted with the test's directory. The test reported only that `kill -CONT` had failed.

**Refuted guesses.** The kernel's log has no kill for lack of memory. The fault scripts that ran beside CI compare a process's command line before each signal, so they cannot have hit a reused process id.

**Change.** `ReplicatedKafka.setPaused` now reports the exit code and the log of a broker that has ended. That is a diagnosis for the next time, and no fix.
