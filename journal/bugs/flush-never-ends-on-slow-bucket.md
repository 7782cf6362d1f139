# `stream flush` never ended while bucket writes took over about 4 s

**Found by** a model tester of tiering.

**Symptom.** The flush failed at any timeout with "AwaitTiered had no response within 3000 ms".

**Cause.** `ContainerClient` dropped each attempt after 3 s, and each repeat waited for a newer manifest. `ControllerClient` did the same after 8 s.

**Fix.** Both use one policy in `RetryingCall`. Attempts start as often as before, so a dead peer or connection is left as quickly. The answer to a silent
attempt still completes the call, also after a change of route. The first attempt is awaited until the call ends, and so is a later one after 2, 4, 8 and so on
further attempts, in case the earlier ones were lost. A fixed target in `AwaitTiered` would have mended one request only. Doubling the timeout
without a limit would leave a call idle for as long again after a partition has healed.

**Tests.** `completesWorkThatOutlastsEveryAttempt` in `ContainerClientTest` and `ControllerClientTest`, and three more in the former.

**Cost.** A silent call holds a logarithmic number of connections: at most 12 after 10 minutes. The repeats still run, and share a slow link with the attempt that completes.
