# After an outage of the object store, the records of the tiered slices filled the journal permanently

**Found by** a model tester of the core.

**Symptom.** 4,000 segments each got one small event in every window during an outage. When tiering resumed, the journals of 128 MiB
filled up completely. No append succeeded again, also after a restart.

**Cause.** A pair of a segment and a window can take 10 bytes of the journal, but over 100 in its `WindowTiered` record, which cannot be truncated
before the whole backlog. The owners reserved 600 MB for those records and the next checkpoint, but at most a third of a journal is kept free,
and appends continued. The estimate also omitted a slice's ranges of event times, of which there are up to 32.

**Fix.**

- A container with closed windows refuses appends when the reservations reach 25%, 30% or 33% of the journal, by priority, and reports `appends_throttled`.
  Tiering always ends that refusal. Closed windows may reserve a 64th of the journal regardless, so that large checkpoints alone refuse no append.
- The estimate includes one range of event times. A window keeps further ranges only if the journal has unreserved space for them. Otherwise each
  slice gets one range that covers its own.

Keeping more than a third free was rejected: replicas ask for truncation only until half is free, so large checkpoints could then refuse appends forever.

**Test.** `BacklogReservationTest`.

**Cost.** At normal priority, a backlog is limited to about 1.2 million pairs for each GiB of `journal.capacity`. A search by event time can
fetch a slice with merged ranges in vain; its result is the same. Open windows are reserved but not limited, and add up to one pair for each segment.
A journal that an earlier version has already filled needs a higher `journal.capacity`.
