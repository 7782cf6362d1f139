# A quota failed default writers

**Found by** a model tester of appends.

**Symptom.** Five writers shared 1 MB/s. After 120 s they failed with `TIMEOUT`, and with them 35,259 accepted events.

**Cause.** The delivery timeout ran from an event's acceptance, so it included the wait behind 32 MiB that were leaving at the quota's rate.

**Fix.** The timeout runs from the last progress of the event's segment queue. A queue makes progress whenever its connection does, until one of its
batches is refused or lost; then only its next acknowledgement counts. A container announces a refusal for a quota with `BatchPaced`, which counts too.
Acknowledgements alone were rejected: with many queues, or after one large event, a queue can wait longer than any timeout for its turn. A successor's queue starts
a new timeout. A full journal still times writers out. The Kafka listener keeps an absolute timeout, since a producer repeats its request after its own.

**Tests.** `SlowDeliveryTest` (the paced cases) and `QuotaTest.reportsAQuotaRefusalAsPacing`.

**Cost.** `deliveryTimeout` does not bound the latency of an event. An anonymous writer's events that were in flight at a disconnection can still fail with
`BATCH_EXPIRED`, if a quota delays their resend beyond the deduplication window.
