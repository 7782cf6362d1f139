# Entries for a lagging reader leaked when their container closed

**Found by** the simulator's leak check, in 2 of 15,000 seeds.

**Symptom.** The buffer of a journal `Entries` response was never released. Each occurrence costs a node at most one read of 2 MiB, until it restarts.

**Cause.** `JournalReadQueue` retained the entries for each waiting reader, and handed them over in a task of the `TimeSlicedQueue`. That queue runs on a timer,
and since `46044975` a closing container cancels its timers. The task, which alone would have released the entries, then never ran.

**Fix.** `JournalReadQueue` owns the results until it delivers them, and releases the rest when it closes. The other timers that a close cancels, in the store
and in the replicated log, were read for the same mistake: none owns a pooled buffer.

**Test.** `LaggingReadersTest.releasesEntriesThatArriveAsTheContainerCloses`, which leaked 37,888 bytes before the fix. The two seeds were not repeated.

**Cost.** None.
