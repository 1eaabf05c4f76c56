# chaos-2: a command failed with "Read timed out"

**Found by** a model's soak. While two storage nodes were down, `state export` printed only `keylane: Read timed out`.

**Cause.** The leader answers a pin at the next checkpoint, and waits up to 60 s for it. The client gives up after 10 s, and passed on the JDK's message. So did each other admin request.

**Fix.** The message names the node, the request and the timeout.

**Test.** `AdminAuthenticationTest.namesNodeAndRequestAfterResponseTimeout`. **Cost.** None.
