# One split filled the heaps of all nodes

**Found by** a model tester of appends. 9,999 boundaries were added to a segment with 4,000 named writers.

**Cause.** Every successor inherits the entry of each writer whose range spans it, and nothing checked that product before the commit.

**Fix.** Before a manual or automatic split, `SplitAdmission` asks the parents' containers for an estimate from a sample of their entries. It refuses
a split that would take a node's writer state over a quarter beyond its limit, counting the splits in progress.

`OperationDriver` at first still built and sent the steps of all successors at once, so the controller held a second copy of all entries. It now builds a successor's steps
when they start, and has about 512 KiB of entries in flight to each container. One limit for the operation would let an unavailable container delay the successors in the others.

**Tests.** `WideSplitTest`. Its `boundsTheWriterEntriesInFlightToAContainer` counts 1.08 MB without that limit.

**Cost.** Two new messages, and one more round trip before a split, which now needs its parent's container to be available. A split with more entries for one container takes several round trips.

**Not fixed.** A cluster that has already committed such a split still needs a heap that holds its entries.
The copies are not checked against the journal's checkpoint space.
