# The promise checker passed without checking

**Found by** a review of the checker (Q37 to Q39), after it had passed with about 100 bugs present.

**Causes and fixes.**

- One exception of a group member turned off the group's checks of repetitions and of `predecessors_first`. Now only the events that this member
  left uncommitted may be repeated, also in the Kafka group. The order of segments is checked on first deliveries, and in filtered and paced reads.
- The report said `ok` for promises without any record, and omitted the faults that never ran. It now says `NOT CHECKED` and lists them.
  A disk fault that `--faults` names and that cannot run is an error.
- With `--secure`, nearly all clients had the administrator's token. Each now has one right on one stream.
- Any `DATA_EXPIRED` was permitted on a stream that can expire. Now only a read may get it, and only with an unread event that can have expired.
  That event may have an unselected key or follow the end time.
- Kafka's batches never expired, and its group never rebalanced between members. Two more producers have a delivery timeout of 1 s and one event
  in flight. A second group has three members, and is checked for loss and order, but not for repetitions.
- All faults healed before the final reads. The object store now stays slow during them.

**Tests.** `HistoryCheckerTest` has a valid and a violating history for each new rule. The tokens, the Kafka clients and the slow object store are covered only by runs of the checker.

**Cost.** The final reads take about 20 s instead of 4 s.

**Still open.** `bounded_stall` is measured only for single-node faults, with 1-byte events and one link speed. Any retryable error is permitted at any
time, and any error counts as a refusal of a token. The pace of a paced read is not checked. No run has a quota, a wrong clock or a damaged bucket.
