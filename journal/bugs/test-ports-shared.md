# Tests in two checkouts could take the same port

**Found by** reading, after `CoordinatorRoleTest` and `PermissionsTest` had each failed once beside other checkouts' tests. Their logs are gone, so this is a possible cause, not the known one.

**Cause.** `TestPorts` probed a port and released it, long before a broker or node bound it. Each checkout starts at the same number, and a restarted node frees its ports again.

**Fix.** It keeps a UDP socket with each port's number. `TestPortsTest` shows the exclusion; it was not run without the fix.

**Also read.** `CoordinatorRoleTest` dereferenced a last checkpoint that is null while the first one lacks its backup; it now waits. It still assumes that neither the leader nor the attempt changes by itself, which a pause of seconds breaks.
`PermissionsTest` assumes that the first reported outage is the refused authentication, not a timeout. Neither was reproduced, so both assertions stay.
