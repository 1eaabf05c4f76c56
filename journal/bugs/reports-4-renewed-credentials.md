# Renewed credentials were not used until the process restarted

**Cause.** Pooled clients kept their key stores, and config providers were called once per process.

| Option | Result |
|---|---|
| Discard all clients after an authentication failure | Rejected: while only one broker refuses, that would keep closing the connections to the others. |
| Read the credentials for each new socket | Rejected: each retry of a dead broker would parse key stores and call providers. |
| Read them for new sockets after any client's authentication failure | Chosen: `RenewingChannelBuilder`. |

**Test.** `LoginTest.readsPasswordFromConfigProviderAgainAfterRefusal`.

**Limit.** Values that the job itself reads and passes to `setProperty` are fixed for the process.

**Independent attempt.** The broker changed its certificate authority. The trust store was outdated, missing and half written for 8 s each. Output resumed 7 s after its renewal.
