# Unauthenticated connections after their fixes

By a model that wrote neither [gateway-5](../bugs/gateway-5-requests-without-token.md) nor [known4-10](../bugs/known4-10-unauthenticated-connections.md). It found no bug in about five minutes.
No earlier report names known4-10, and [one](commits.md) had only read the limits of gateway-5.

## What ran

Three loopback clusters of `b61756e5`, one after another, as separate processes without TLS or input load. The gateway had `-XX:MaxRAM=1g`, and the tested coordinator a heap of 192 MiB.
The machine was overloaded, so no time limit was judged. The script is not in the repository.

| Port | Connections without credentials | Runs | Left open |
|---|---|---|---|
| Gateway | 3,000 chunked `GET /health` with 1,500 unfinished trailers each | 1 | 276 |
| Gateway | 300 with 2,500 pipelined `GET /health` each, whose responses were not read until the count | 1 | 65 |
| Gateway | 10,500 idle | 1 | 9,999, after a lookup |
| Coordinator, node port | 1,500 idle | 1 | 1,024 |
| Coordinator, admin port | 1,500 idle | 3 | 1,024 |
| Coordinator, admin port | 1,500 unfinished heads of 1,500 headers | 3 | 278 |
| Coordinator, admin port | 300 unfinished bodies of 10,000 chunks of 1 byte | 3 | 34 |

In each case, no process ended, and a lookup with a token on a new connection returned 200 while the connections were held. After each run, a lookup showed a new record.
In the third run, `keylane status` also succeeded beside each of the admin port's cases; whether that coordinator was the leader was not recorded.

The admin port's counts are those of the second and third runs, which agree. The first counted after 1 s, and saw 1,500, 1,102 and 260. The later runs showed that such an excess waits in the kernel's accept queue:
with the chunked bodies, it took 4 to 6 s to drain, while the coordinator held at most 144 descriptors.

## Only read

- `ConnectionLimiter`, and its use in `HttpConnection`, `AdminServer` and `Connector`.
- **None of the tests read mixes backfills into random erasures**, so no seed was run. `tests/repro/operator/erasure_soak.py` has no backfill. `RandomErasureIT` starts one before its seeded steps, and no step starts another.
  The seeded scripts that name backfills (`random_rolling.py`, `random_temporal.py`, `recovery_soak.py` and `random_destination_faults.py`) name no erasure.

## Not tested

- TLS, including unfinished handshakes, whose bytes the limiter does not count because its counters follow the TLS handler.
- The ports of workers and storage nodes, and a peer that reconnects during a continuous stream of connections.
- The original script of gateway-5, and a control on 0.4.0.
