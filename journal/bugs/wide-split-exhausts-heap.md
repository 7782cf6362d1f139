# One split filled the heaps of all nodes

**Found by** a model tester of appends. 9,999 boundaries were added to a segment with 4,000 named writers.

**Cause.** Every successor inherits the entry of each writer whose range spans it, and nothing checked that product before the commit.

**Fix.** Before a manual or automatic split, `SplitAdmission` asks the parents' containers for an estimate from a sample of their entries. It refuses
a split that would take a node's writer state over a quarter beyond its limit, counting the splits in progress.

**Tests.** `WideSplitTest`.

**Cost.** Two new messages, and one more round trip before a split, which now needs its parent's container to be available.

**Not fixed.** A cluster that has already committed such a split still needs a heap that holds its entries, and `OperationDriver` builds all steps at once.
The copies are not checked against the journal's checkpoint space.
