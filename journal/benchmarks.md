# Benchmark scenarios

This entry defines the loads and the result fields. [The manual](../docs/performance.md) has the method and the current figures.

`tierstream bench SCENARIO` starts a local cluster, offers an open-loop load, verifies every event, and exits 1 on any
violation. `--endpoints` uses a running cluster instead. `bench SCENARIO --help` lists all options, and
Performance has the figures.

```sh
bin/tierstream bench ingest --rate 600000 --dir /mnt/nvme --object-store-dir /dev/shm
bin/tierstream bench fleet --rate 1000000 --duration 60s --dir /dev/shm --put-latency 300ms --kill-node
bin/tierstream bench direct-writers --rate 500000 --dir /dev/shm
```

## Throughput scenarios

| Scenario | Load |
| --- | --- |
| `ingest` | 40,000 keys in 10 regions, Zipf 0.8, 1,024 random bytes, 64 writers with their own connections, and one tail consumer. The stream starts with one segment. |
| `fleet` | `ingest` at Zipf 0.4, a second tail consumer, a cold replay, and a high-priority dispatch stream with an additional 1% of the rate, at most 10,000/s. `--put-latency` delays object writes. `--kill-node` kills the node with the most segments a third into the measured time. |
| `direct-writers` | One writer and one connection for each of `--keys`, and no batch delay in the client. The stream starts with at least 30 segments. |

- Events are due at the times of a Poisson process, and latency counts from then. A generator thread wakes at most every
  200 µs; that wait is part of the latency.
- On 8 or more cores the generator runs with ZGC, so that its own pauses do not count as latency. `ingest` also touches its heap first.
- Above 400,000 events/s a tail consumer has one reader for each region.
- The tail consumer checks the bytes, the order and the count of every event. After the load, the stream is flushed and
  checked again from object storage.
- A run that appends over 32 GB gets a retention of 10 s (`fleet`: 25 s), which bounds its disk use; `--retention` sets
  another. The final check then covers what is left, and a consumer that lags by more than the retention fails the run.
  A local cluster then gets `catalog.interval=5s` and `catalog.deletion-delay=1s`; set them yourself with `--endpoints`.
- The cold replay reads one region at five times its rate, then the next region, so that no slice comes from a
  cache. A pass covers what `--retention` leaves after `--replay-age` and 10 s, and at least 5 s.
  It is checked for bytes, order and gaps. It reads events older than `--replay-age`; at a low rate, set that above
  `tiering.window-age`, or the events are still in the journal.
- `direct-writers` needs a file descriptor limit of 1,000 more than its connections. With a lower limit, run it as shards.

| Field | Meaning |
| --- | --- |
| `windows`, `timeline` | Each 10 s window of the measured time; each second of the run (`--json`, `--plot`) |
| `worst_window_p99_ms` | The worst 10 s window that starts at any second |
| `throughput_events_per_s` | Acknowledgements during the measured time, whenever their events were due |
| `overloaded` | Events were still unsent 10 s after the end, and were dropped; the latencies are then lower bounds |
| `backlog_flat` | The peak of untiered bytes in the second half is below 1 GiB, or exceeds that of the first half by at most 10% of the bytes of a half |
| `generator_lag_p99_ms` | From an event's due time to its handover to the writer |
| `node_cpu_cores`, `emulator_cpu_cores`, `generator_cpu_cores` | User and system time of each process. `server_cpu_cores` is the sum of the nodes. |
| `generator_thread_cpu_cores` | The generator's process by thread pool: `generator` and `tail-reader` are the benchmark, and the others the client library |
| `sent_bytes_per_event`, `received_bytes_per_event` | All network interfaces of this machine, headers included. For a local cluster on an otherwise idle machine, either is the total on the wire. |
| `heap_bytes_per_idle_connection`, `resident_bytes_per_idle_connection` | `direct-writers` on a local cluster: the growth of the nodes' live heap and resident memory after each connection has appended one event. Kernel memory is not included. |

## Interference

```sh
bin/tierstream bench interference --object-store-dir /dev/shm
```

A steady stream takes `--rate`, and a high-priority dispatch stream a hundredth of it. Another process applies each disturbance for
`--duration`, and verifies what it appends and reads. The object store answers reads in 30 ms and writes in 100 ms. The seed varies each
size below from half to one and a half times, and `--scale` multiplies it.

| Phase | Disturbance |
| --- | --- |
| `cold_readers` | 100 readers start on one region each of 20,000 small slices |
| `filtered_groups` | Groups of 50 members start at a time in the history of one region |
| `paced_groups` | 10 groups of 20 members replay 4,000 segments in 4 s, again and again: one all keys, the others a region each |
| `calm` | None |
| `split_burst` | 64 writers upload 3 GB at full speed into one segment with a target of 1 MB/s |
| `lagging_readers` | 100 readers keep restarting on a small stream, while object writes take 2 s |
| `large_events` | 100 MB/s of events of 2 to 8 MiB |
| `short_lived` | 100 streams and 5,000 writers a second are created, used and ended |
| `reconnects` | Every 3 s, 4,000 named writers connect at once, append and disconnect |
| `backlogs` | 4,000 named writers connect at once, and each uploads 250 to 750 KB under its key |
| `key_flood` | After a quarter of the phase, one key of a lightly loaded stream gets 2 GB at full speed |

A phase has `held` if both streams have a p99 of at most 20 ms in each of its 10 s windows, and no event waits over 100 ms. The table
also has the generator's own lag and the stage with the greatest p99. The longest delays that the nodes
logged in each missed phase precede it. Every other scenario reports `stages` and `server_outliers` for its whole run.

## Writer churn

```sh
bin/tierstream bench writer-churn --dir /dev/shm --json
```

20,000,000 anonymous sessions open, append one event and end, at 40,000 a second and half of them without closing. For every 20 of them, one of
40,000 named writers reconnects and repeats its last event. Every event must be stored once. A bystander stream takes `--rate`, 10,000 events/s.
The sessions have a `--delivery-timeout` of 10 s, so that the run spans many deduplication windows.

| Field | Meaning |
| --- | --- |
| `samples` | Five times in the run: the cluster's writer entries, their heap and the checkpoints; then `failover_ms`, the longest append of a session when a node is killed; then the live heap of the remaining nodes |
| `undisturbed_p99_ms`, `worst_undisturbed_window_p99_ms` | The bystander's append latency, without the seconds from a kill to the node's return |

## The highest rate

```sh
bin/tierstream bench ingest --search --rate 400000 --dir /dev/shm
bin/tierstream bench ingest --sweep 50000,200000,600000,1000000 --plot latency.svg --dir /dev/shm
```

Each trial has a new cluster and seed. It passes with p99 <= 20 ms in every window, a flat backlog and no violation.
`--search` doubles or halves `--rate` until the verdict changes, and bisects to 6%, in at most 12 trials. With either
option, `--plot` draws latency against throughput.

## Kafka

```sh
bin/build-kafka-peer    # Kafka 4.4.0 from Maven Central; the profile kafka-peer is in no release
bin/tierstream bench ingest --target kafka --search --rate 200000
bin/tierstream bench ingest --target kafka-fsync --search --rate 25000 --writers 64
```

| `--target` | System | Partitions | Producer |
| --- | --- | --- | --- |
| `kafka` | Three brokers, three replicas, `acks=all`, `min.insync.replicas=2`, no sync | 12 | `linger.ms=5` |
| `kafka-fsync` | The same with `log.flush.interval.messages=1` | 3 | `linger.ms=0`, one request in flight |
| `tierstream-kafka` | tierstream's Kafka listeners | 12 | `linger.ms=5` |

The generator and the checker are the same, with Kafka's producer and up to four consumers. By default each partition has one
producer, which gives Kafka its largest batches; `--writers 64` gives every producer keys of all partitions, as tierstream's
writers have. The brokers have 4 GB heaps, do not tier, and keep 3 s of the load or 1.3 GB, whichever is more. There is no
final replay. `--partitions` and `--kafka-set` change the settings, for example `--kafka-set producer.linger.ms=2`; the
prefixes are `broker.`, `topic.`, `producer.` and `consumer.`.

## Several machines

Start each shard with the same options and start time, and its own index. `--rate` and `--writers` are those of all shards
together, and there must be at least one writer for each.

```sh
start=$(($(date +%s) + 60))    # the same number on every machine
bin/tierstream bench fleet --endpoints server-a:7400,server-b:7400 --rate 2000000 --writers 200 --duration 10m \
    --shard 17/100 --start-at "$start" --result shard-17.json
bin/tierstream bench combine shard-*.json --plot fleet.svg    # after copying the files to one machine
```

- Each shard writes the keys of its writers, and reads a contiguous range of keys for each tail consumer and replay. The
  stream starts split at those ranges. The cold replay is thus spread over all regions, at the same total rate.
- Shard 0 also samples the backlog and writes the dispatch stream.
- A shard checks bytes, order and gaps. Only `combine` compares each key's counts between writers and consumers, so a run is
  not verified without it. It refuses files of different runs, and a missing or repeated shard.
- A shard's consumers end after 10 s without an event. Tail latency includes the offset between the machines' clocks.
- `--put-latency` and `--kill-node` need a local cluster. Otherwise use `tierstream object-store set`, and kill a node
  yourself. Server CPU and traffic are measured on the servers.

The Kafka targets take the same options. Each shard reads an equal share of the partitions, and by default also writes them.
For `tierstream-kafka`, `--endpoints` names the nodes' own ports, and the nodes need a `kafka.port`. For `kafka`, start one
broker on each server within a minute of the others; add `--fsync` for `kafka-fsync`.

```sh
brokers=broker-a:9092,broker-b:9092,broker-c:9092
bin/tierstream bench kafka-broker --brokers $brokers --index 0 --dir /mnt/nvme    # on broker-a; it runs until it is stopped
bin/tierstream bench ingest --target kafka --endpoints $brokers --rate 300000 --shard 0/3 --start-at "$start" --result shard-0.json
```

## The controller at scale

`ControllerScaleBenchmark` runs the real controller and node agents on a simulated network, with fake containers. It prints
the leader's CPU time for joins, heartbeats, stream creation, load reports and failovers, its heap, and the size of a view.
The arguments are the nodes, the segments, and the sampled keys in each segment's report.

```sh
mvn -q -Dquick -pl modules/controller -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
cd modules/controller
java -cp "target/classes:target/test-classes:$(cat target/classpath)" \
    io.tierstream.controller.ControllerScaleBenchmark 200 100000 0
```
