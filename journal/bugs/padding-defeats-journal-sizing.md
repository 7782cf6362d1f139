# At moderate rates, a journal filled three times as fast as its formula said

**Found by** a model tester of placement.

**Symptom.** With 1,000 evenly spaced events/s of 1 KB, writers were paced after 30 s of the sized 83 s. The same events in bursts lasted 72 s.

**Cause.** At low load each event is a batch of its own, which `BatchFormat` pads to a disk block of 4 KiB. The formula had no term for that.

**Fix.** The formula counts a block for each write. The padding remains. A disk writes whole blocks, and a power cut can tear the block that is being written. So an event that is
acknowledged by itself takes a block until it is written a second time. None of these options was built:

| Option | Why not |
| --- | --- |
| Append to the last block | A torn write destroys acknowledged events, on all replicas in the same power cut |
| Align to 512 bytes | A disk with sectors of 4 KiB then rewrites the block itself, and a virtual disk does not reliably report its sectors |
| Wait until a block is full | Filling it takes 20 ms at 1,000 telemetry events/s, and longer at lower rates |
| Write the partial block to two scratch blocks in turn, or compact sparse files | Safe, and would remove the waste. But it writes events twice, and changes the format or what start-up may conclude from a damaged batch |

The waste does not grow with the rate: `BatchPolicy` lets a disk whose writes take 0.25 ms write 2,000 times a second, which is at most 8 MB/s or 30 GB an hour.

**Test.** `JournalSizingTest.threeJournalsLastWithEvenlySpacedEvents`. In the simulator, 500 events/s are paced at 22% of the old formula's time, and at 107% with the new term.
