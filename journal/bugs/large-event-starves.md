# A large event starved beside steady appends

**Found by** a model tester of appends.

**Symptom.** With a journal of 128 MiB, an event of 8 MiB was refused for 120 s, while 21,936 small ones were stored.

**Cause.** `OversizedBatchGate` admitted a batch beyond the container's share only while nothing was untiered, which never happens under steady appends.

**Fix.** The batch waits only for the windows that existed at its first attempt. Each admission thus still needs tiering to progress, and the reservation still
protects the final reserve. Refusing other batches until everything is tiered was rejected: in an outage of the object store, one large event would stop the container.

**Test.** `ThrottlingTest.admitsAnOversizedBatchBesideSteadyAppendsOnceTheEarlierWindowsAreTiered`.

**Cost.** None. The batch waits for up to `tiering.window-age`, as it does in an idle container.
