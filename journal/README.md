# Design records

Each entry records one decision: the problem, the options tried with their numbers, and what failed. Figures are those of the commit at which
they were measured. The [manual](../README.md#documentation) describes the present product.
[bugs/](bugs) has one file for each bug: its finder, symptom, cause, fix, test and cost.

## Append path

- [Where the time goes at full size](where-time-goes.md)
- [Roofline of one event](roofline.md)
- [Ingest CPU](ingest-cpu.md)
- [The slowest 1% of appends, and the first seconds](latency-tail.md)
- [The commit path at 1,800,000 events/s](commit-path-at-full-rate.md)
- [Thread priorities at 2,000,000 events/s](thread-priorities.md)
- [TLS at the full rate](tls-at-full-rate.md)
- [Adaptive against fixed batching](batching.md)
- [Compression on the append path](compression.md)
- [Packing each value once, at the writer](value-packing.md)
- [Linked templates beside zstd](templates.md)
- [When a stream's values change their shape](shape-changes.md)
- [Calling zstd through JNI](zstd-binding.md)
- [The tail reader's cost for each event](tail-reader.md)
- [As few containers as the load needs](container-packing.md)
- [The container's pipeline](container-pipeline.md)
- [The container's cost for each event](append-pipeline.md)
- [Deduplication](deduplication.md)
- [Fingerprints that verify a resend](fingerprints.md)
- [One append clock per store](append-clock.md)
- [Transport](transport.md)
- [Client: batching, rerouting and reader gating](client.md)
- [The writer's slabs, credits and window](writer-path.md)
- [Why writers fell behind beside idle cores](writer-backlog.md)
- [Resident memory and overload](memory-budget.md)
- [Messages and files that outgrow their limits](size-limits.md)

## Journal and controller

- [Journal protocol](journal-protocol.md)
- [Journal disk I/O](journal-disk-io.md)
- [Placing replicas by free space and write rate](replica-placement.md)
- [Commit latency](commit-latency.md)
- [Lagging the third replica](lagging-replica.md)
- [Full and hung disks](full-disks.md)
- [Voters that return with an empty or old disk](voter-recovery.md)
- [A stale controller log never leads](stale-controller-log.md)
- [Tiering the journals of a stopped cluster](tier-journals.md)
- [Draining nodes and changing voters](membership.md)
- [Rolling upgrades and feature levels](feature-levels.md)
- [The controller with 200 nodes and 100,000 segments](controller-scale.md)
- [The order of a scaling operation, and the policy](scaling-order.md)
- [Following a rush](rush.md)
- [Slow appends, and a surge beside a steady stream](interference.md)

## Failures

- [Failure detection](failure-detection.md)
- [Failover time](failover.md)
- [Grey failures](grey-failures.md)
- [One health policy](health-policy.md)
- [Cut-off clients and early stops](forwarding-and-stops.md)
- [Starting and stopping a node](node-lifecycle.md)

## History

- [Chunk format](chunk-format.md)
- [The CPU cost of tiering](chunk-encoder.md)
- [Transcoding packed values to zstd](transcoding.md)
- [Typed columns in the one stored copy, and incremental reads](typed-columns.md)
- [The chunk index in the bucket, and deletion](catalog.md)
- [Streams as Iceberg tables, and large chunks](iceberg.md)
- [Retention, lineage marks and restore](retention.md)
- [Keeping a cluster from deleting a history that is not its own](bucket-safety.md)
- [One fence for the bucket](fence-chain.md)
- [When a position has expired](expiry.md)
- [Measured ages, and the cluster time](measured-age.md)
- [Selecting by event time](event-time.md)
- [Replay](replay.md)
- [Cold history and lagging readers](cold-history.md)
- [Backpressure from a slow object store](backpressure.md)
- [100,000 streams, and seeks after a restart](many-streams.md)
- [The HTTP client under the S3 adapter](object-store-client.md)
- [Cost](cost.md)

## Interfaces

- [Reader groups](reader-groups.md)
- [The latest event of a key](latest-event.md)
- [The Kafka listener](kafka.md)
- [Kafka consumers of streams that scale](kafka-consumers.md)
- [The cost of an event from a Kafka producer](kafka-throughput.md)
- [One round trip for idempotent Kafka producers](producer-leases.md)
- [The slowest 1% of Kafka records in an ordered stream](kafka-latency.md)
- [Quotas for Kafka producers](kafka-quotas.md)
- [The HTTP listener](http.md)
- [A second address, reloaded certificates and node metrics](kubernetes.md)
- [The console](console.md)
- [Followers that stop reading](stalled-followers.md)
- [Command line: process identity and the append pipeline](command-line.md)
- [When `read` saves a position](pipe-confirmation.md)
- [Where rights are checked](security.md)
- [Tokens only from a verified log](tokens-from-verified-log.md)
- [Packaging, configuration and start-up](packaging.md)
- [A trial of the manual and its runbooks](manual-trial.md)

## Tests

- [The test behind each promise](promises.md)
- [The deterministic simulator](simulator.md)
- [Planted bugs](planted-bugs.md)
- [Checking the promises on real processes](chaos.md)
- [A second, independent checker](checker.md)
- [The reproduction scripts of earlier bugs](reproduction-cases.md)
- [Power cuts on separate machines](power-cuts.md)
- [Opening the data of the three releases](released-data.md)
- [Review against S3, Parquet and Netty](dependency-review.md)
- [The object store emulator](object-store-emulator.md)
- [The time of `bin/test`](test-time.md)

## Measurements

- [Benchmark scenarios](benchmarks.md)
- [The load generator at millions of events a second](load-generator.md)
- [Baseline](baseline.md)
- [`c039c51c` against `a72a80b2`, the baseline and Kafka](final-comparison.md)
- [The speed changes against `8798e18f`](speed-comparison.md)
- [The cost of the safety designs](safety-cost.md)
- [Faults that the checker found in new safety code](review-findings.md)
- [The runs of release 0.1.0](runs-0.1.0.md)
- [Scaling across machines](fleet.md)
- [Bytes and packets on separate machines](fleet-network.md)
