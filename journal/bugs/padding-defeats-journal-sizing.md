# At moderate rates, a journal fills three times as fast as its formula says

**Open.** Found by a model tester of placement.

**Symptom.** With 1,000 evenly spaced events/s of 1 KB, writers were paced after 30 s of the sized 83 s. The same events in bursts lasted 72 s.

**Cause.** At low load each event is a batch of its own, which `BatchFormat` pads to a disk block of 4 KiB. The formula has no term for that.

No fix has been built.

**Test.** `JournalSizingTest.threeJournalsLastWithEvenlySpacedEvents`, which is expected to fail. It stalls at 23% of the sized outage. `threeJournalsLastWithLargeBatches` is its control.
