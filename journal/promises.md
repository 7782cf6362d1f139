# The test behind each promise

[The manual](../docs/guarantees.md) states the promises. "Checker" names a line in the report of `bin/check-promises`, and "chaos" is `bench chaos`.
A model that wrote none of the product compared this list with the brief and the manual at `6703f180`.

| The brief's promise or failure | Checked by |
| --- | --- |
| An acknowledged append survives a minority of replicas and any store | [Durability](#durability) |
| Exact order within a key; a retry appears once | [Order and exactly once](#order-and-exactly-once) |
| The same bytes from any position and tier | [Reads](#reads) |
| A sealed segment accepts nothing; predecessors come first | [Scaling](#scaling) |
| Delayed or refused, never lost or wrong | [Overload and lost quorum](#overload-and-lost-quorum) |
| Hundreds of splits in a rush | `bench rush`. The checker splits and merges throughout, at a low rate |
| An object store with 300 ms writes | `bench slow-object-store`; the checker's faults `slow_object_store` and `object_store_outage` |
| A store with 2,000 segments dies or pauses beside 200 readers | `bench failover` |
| All of these promises at a high rate | Checker with `--bulk-rate`. Of the bulk events it checks only bytes, order and count, under `durability` |
| 2,000,000 events/s at a p99 of 20 ms | No check; it is [measured](../docs/performance.md) |

## Durability

**An acknowledged event survives the loss of any minority of its journal replicas and of any store, and is readable
until it expires.** It is acknowledged after 2 of 3 replicas have synced it, or 3 of 5. It leaves the journal only after its chunk is in
object storage and committed. The checker's `durability` covers kills, pauses, partitions, and empty, old and corrupt disks.

| Failure | With 3 replicas | Checked by |
| --- | --- | --- |
| One node is killed, paused, cut off or slow | The others take over | Simulator; chaos `kill`, `pause`; `ReplicationTest` |
| One node returns with an empty, old or corrupt journal | It counts only after repair | Simulator; chaos `wiped_disk`, `old_disk`, `corrupt_journal`; `ReplicaRestartTest` |
| One voter returns with an empty, old or corrupt log | It votes only after it has caught up | Chaos, as above; `RatisConsensusTest`, `VoterRecoveryTest` |
| A single voter's log is corrupt | It starts only with every committed entry | `RatisSingleVoterTest` |
| One journal's disk is full, fails a sync or hangs | The other replicas commit. The replica rejoins by itself once its disk works | Simulator; `DiskFailureTest`, `FullDiskTest`, `ReplicaProtocolTest`, `ReplicaRestartTest` |
| All nodes lose power, and all return, at most one with a lost disk | Recovers unattended | Simulator; chaos `kill_all`, `kill_all_with_lost_disk`; separate machines |
| A majority restarts, and another replica or voter never returns | Waits for `cluster declare-lost`, and `cluster status` says so | `ClusterCommandsIT`, `RatisConsensusTest`, `RecoveryTest` of the journal |
| Two replicas lose their disks before repair | The container stays unavailable. `tier-journals` and a restore recover what the last copy has | `RecoveryTest` of the journal, `TierJournalsIT` |

- Take the next node or disk out of service only when `cluster status` shows every node up, nothing awaited and
  `under-replicated extents: 0`. Until then an event can have fewer copies.
- While one of three journal nodes is down, new events have two copies. With `journal.replication-factor=1` they have one.
- Entries that stay in a journal are verified every 5 minutes. Two corrupt copies of one entry are a majority.
- The controller's state exists only on the voters, and the current root of each index only in the journal. After the loss of a
  majority of either, a new cluster can restore the tiered events from the bucket.

## Order and exactly once

**Readers see the events of one key in append order, across splits, merges and tiers. A retried append is stored once.**

| Promise | Limit | Checked by |
| --- | --- | --- |
| One writer's events of a key keep their call order, without gaps | There is no order between keys. Two writers of one key interleave | Checker `key_order`; simulator; every `bench` scenario; `RandomizedScalingTest` |
| The client's own retries store nothing twice | For 7 days after the first send, or an anonymous writer's window; later it fails with `BATCH_EXPIRED` | Checker `exactly_once`; simulator; chaos; `DeduplicationTest`, `WriterExpiryTest`, `ExactlyOnceTest` |
| A restarted writer with caller sequences stores nothing twice: in Java, over HTTP and with `append` | It uses the same id, and resends the same events in the same order, from no later than the first unacknowledged one | Checker `exactly_once`; simulator; chaos; `HttpIT`, `StreamCommandsIT` |
| An event that reuses a sequence is stored or refused, never dropped | A sequence from before format 4 is compared by key and value | Not the checker; `FingerprintLookupTest`, `UpgradedSequenceTest` |
| A Kafka producer stores each record once and in order | With `enable.idempotence`; without it, an acknowledged record is stored at least once. On an ordered or hashed stream a batch is not atomic | Checker `exactly_once`, `key_order`; `KafkaFaultIT`, `RandomizedProduceTest`, `KafkaDifferentialIT` |
| An `append` that throws stores nothing | An event whose future fails may be stored. Resending it without caller sequences can duplicate it | Checker `exactly_once`; `TierstreamClientTest` |
| At an invalid line, the lines before it are stored, and none after it | | `StreamCommandsIT`, `HttpIT` |
| A reader group delivers every event, and none again after its commit | At least once: see what is delivered again | Checker `group_delivery`; simulator; chaos; `GroupScenarioTest` |
| A group repeats nothing when members join and leave, segments scale or nodes fail | No member closes without a commit, is silent for its `sessionTimeout`, or takes over 500 ms to replace a working connection that was reset, to a running coordinator | Checker `group_delivery`; `GroupScenarioTest` |
| A Kafka group's committed offsets survive failures | For 30 days after its last member or commit | Checker `group_delivery`; `KafkaFaultIT` |

## Reads

**Reading from any position returns the same bytes with no gaps, from memory, the journal or object storage.**

| Promise | Limit | Checked by |
| --- | --- | --- |
| Every reader gets the same bytes, position and append time for an event | | Checker `same_bytes`, `same_position`; simulator; chaos; `DurabilityIT` |
| A Kafka offset names one record, for the producer and every consumer | Offsets are dense, except that a restore skips some | Checker `same_position`; `KafkaFaultIT`, `RestoreIT` |
| A reader sees only committed events, so an event that was read is never lost | It can see one before the writer's acknowledgement, or one whose writer timed out | Checker `durability`; simulator; chaos; `AppendTest` |
| A bounded read contains every event that was acknowledged before it began | Opening it needs a controller quorum and a journal majority, but no free space | Checker `complete_read`; simulator; chaos; `BenchTieringIT` |
| A read that continues from a cut repeats and skips nothing | Until the events after the cut expire | Checker `key_order`, `exactly_once`; `ReplayIT` |
| After a follower has reached its end time, no earlier event appears | | Checker `complete_read`; `AppendTimeBoundTest` |
| A time range or key filter selects exactly its events | Times are append times, in cluster time. They never decrease for one key | Checker `exact_selection`, `complete_read`; simulator; chaos; `ReaderOrderTest` |
| After `flush`, every earlier acknowledged event is in object storage | | Checker `complete_read`, with DuckDB; simulator; chaos |
| The SQL view has no gap or duplicate in any key | It lacks untiered events, and its files last for `catalog.deletion-delay` | Checker `key_order`, `exactly_once`; `AdminOperationsTest`, `CompactionIT` |
| A corrupt or missing chunk fails the read, after the events before it | Nothing repairs the bucket | `ReaderFlowTest`, `SliceCorruptionTest`, `TieringTest` |
| A cursor has the same events as a list | Its buffers last until the next `advance` | Every check of a Java reader or group, half of whose polls use `pollCursor`; the bulk load; `TierstreamClientTest` |
| A latest event is not older than one that was acknowledged before the lookup, and has not expired | The keys of a prefix are not read at one instant | Checker `complete_read`, `expiry`, `exact_selection`, `same_bytes`, in Java and HTTP, and after the restore; simulator; `LatestEventTest`, `LatestEventIT` |
| A declared column has its field's value, or `decode_status` says why not | Rows that were tiered before the declaration have neither | Checker `same_bytes`, for one `long` column; `DeclaredColumnsTest` |
| Packed values, and those stored as columns, are read with the same bytes | SQL sees a null `value` | Checker `same_bytes`; `ColumnStorageTest`, `TemplatesTest` |
| An Iceberg snapshot has exactly the events before its cut, and a streaming read gets each row once | Within `catalog.deletion-delay` | Not the checker; `PyicebergTableIT`, `SparkTableIT` |

## Kafka on ordered and hashed streams

| Promise | Limit | Checked by |
| --- | --- | --- |
| A consumer gets every key in append order, with dense offsets that never change | A segment that spans partitions leaves gaps | Checker `key_order`, `same_position`, `group_delivery`, with one ordered or two hashed partitions; `RangeTopicTest`, `KafkaScalingIT` |
| The latest offset follows every acknowledged event | | Checker `complete_read` |
| A prefix topic has exactly its keys, at the stream's offsets | | Checker `exact_selection`, `complete_read`, `same_position`, with one partition; `RangeTopicTest`, `PrefixTopicIT` |
| After a change of the partitions or a restore, no offset names another event, and a group skips none | Events can be repeated | Not the checker; `RangeTopicTest`, `KafkaRepartitionIT` |
| A seek by time finds the first record at or after it | | Not the checker; `RangeTopicTest`, `KafkaDifferentialIT` |
| DeleteRecords hides the earlier records from Kafka clients, and no later one from anyone | Native readers can still get them | Checker `expiry`, `complete_read`, `durability`, with one partition; `KafkaDifferentialIT` |
| A producer's lease changes nothing about order and exactly once | A client that gives up a batch can renumber others | Checker `exactly_once`, `key_order`, with Java producers, expiring ones and kcat; `ProducerLeaseTest`, `KafkaDifferentialIT` |

## Upgrades

The checker runs one build, so it covers none of these.

| Promise | Checked by |
| --- | --- |
| The data, buckets and cuts of every release open in later ones | `FormatSampleTest`, `TruncationUpgradeTest` |
| A rolling upgrade by one feature level fails no append, and can be undone until it is finalized | `bin/check-upgrade`, without other faults; `FeatureLevelTest` |

## Scaling

**A sealed segment never accepts an append. A reader starts a successor only after it has drained all predecessors.**
Predecessors outside the reader's key filter, or before its start, are not read.

The checker's `sealed_segment` and `predecessors_first`, the simulator and chaos check both. See also `AppendTest` and `ReaderOrderTest`.

## Expiry, restore and administration

| Promise | Limit | Checked by |
| --- | --- | --- |
| Nothing expires early, and each key keeps a gap-free suffix | | Checker `durability`, `complete_read`; simulator; `RetentionIT`, `ClockFaultTest` |
| A reader that opens after a truncation gets no expired event, from any time, cut or group position | | Checker `expiry`; `ReaderExpiryTest`, `ExpiryTest`, `StaleLayoutTest` |
| A reader that needs expired events fails with `DATA_EXPIRED`, and never skips them | | Checker `key_order`; `RetentionIT` |
| The objects of expired events and deleted streams are deleted | After about an hour; a shared chunk after its compaction | Checker `expiry`; simulator; `RetentionIT` |
| No wall clock expires an event early | See the limits for [clocks](../docs/history.md#clocks) | Not the checker; simulator; `RetentionClockTest`, `ClusterClockTest` |
| A start that a client has received stays readable for the grace period | Unless the stream is truncated | `GracePeriodTest` |
| A timed-out request does not undo what its client did next | | Checker `metadata`; `LateAdminRequestTest` |
| A confirmed creation or deletion lasts, and totals count each event once | | Checker `metadata` |
| A stream that reuses a name has nothing of the old one, and new clients reach it | | Checker `same_bytes`, `retryable_errors`; `RetentionIT`, `StaleLayoutTest` |
| A restore gives each key a gap-free prefix, with every event before the reported time or a flush | Later events and the deduplication state are lost | Checker `durability`; `RestoreIT`, `RestoreTest` |
| A restore undoes no confirmed truncation or deletion | | Checker `expiry`, `durability`; `RestoreTest` |
| A cluster changes no other cluster's bucket, and serves none of its clients | For 5 s after a takeover, it can add chunks that nothing refers to | `RestoreIT`, `BucketGuardTest`, `ClusterReplacementTest` |
| No incomplete copy of a bucket, second cluster or rollback of all data directories deletes an event that a manifest has | The cluster stops. A rollback loses what a restore does | `BucketSafetyTest`, `RecentBucketCopyTest`, `CopiedClusterTest`, `RollbackTest`, `RestoreIT` |
| Nodes are drained, replaced and removed under load without loss | | Checker `durability`, `progress`; `MembershipIT` |
| A token has only its rights, on every port | See what is not covered | Checker `access`; `AccessMatrixTest`, `KafkaAccessTest`, `HttpIT`, `SecuredClusterTest` |
| No node accepts a token after its revocation has succeeded, and no restore revives it | A node that is declared lost has stopped, and the data directories and the bucket are not all older than the revocation | Checker `access`; `RevocationTest`, `TokenVerificationTest`, `SecuredClusterTest` |
| A quota delays appends and drops none | | `SecuredClusterTest`, `QuotaTest` |

## Overload and lost quorum

**An append is delayed or refused with a retryable error. It is never acknowledged and then lost, and a read is never wrong.**

| Condition | Appends | Reads | Checked by |
| --- | --- | --- | --- |
| The object store is slow or down | Continue until the journal is nearly full, then are paced and refused; low priorities first | Tiered events wait | Simulator; chaos `degraded_object_store`, `object_store_crash`, `object_store_outage` |
| A container has no journal majority | Wait | Wait | Simulator; chaos `kill_majority` |
| The controller has no quorum | Open writers continue; new ones wait. Nothing fails over, scales or replaces a replica | Open readers continue, and members join existing groups; new readers wait | Simulator; `ReplicationTest`, `WriterFlowTest`, `GroupScenarioTest` |
| A secured node has reached no other node for 5 s and there are several voters; or it has had no controller leader since its start; or all nodes have restarted and the bucket is down | It refuses them with `UNAVAILABLE`. In the first case, only with `journal.replication-factor=1` could it have committed any | It refuses them too, even those of tiered events | `SecuredClusterTest`, `RevocationTest`, `TokenVerificationTest` |
| A partition separates most voters from most of a container's replicas | Continue if the client reaches the owner, and the owner reaches a majority of its replicas or enough journal nodes and the controller. Otherwise wait until it heals | The same | `VoterPartitionTest` |
| Only the client is cut off from a node | The Java client and the CLI continue through another node after about 3 s. HTTP and Kafka clients must use another node themselves | The same | Simulator; `CutOffClientTest`; checker `client_cut_off` |

A writer throws `THROTTLED` after `bufferTimeout`, and fails with `TIMEOUT` after `deliveryTimeout`. A reader waits without a limit.
Once a fault heals, the cluster makes progress without an operator, except in the two cases under Durability.
The checker reports these as `retryable_errors` and `progress`.

Recovery time grows with writers times segments, because each segment keeps deduplication state for each writer. With 1,000 writers that
all write to hundreds of small segments, on one saturated 8-core machine, some key ranges have stalled for over 40 s after a fault.

## One impaired node

**If one node cannot reach the object store, has a hung disk or a slow link, or cannot receive, no key of a Java writer stalls for over 5 s.**
The cluster heals without an operator, and `cluster status` names the node and the cause.
The checker reports these as `bounded_stall` and `status`; `GreyFailureTest` simulates them. Its fault `hung_disk` needs root, to mount
and freeze file systems of its own, and is skipped otherwise.
