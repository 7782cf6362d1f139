# A minority of fast clocks that started first set the cluster time

**Found by** a model tester of the operator's tools.

**Symptom.** After an orderly stop, the single voter of three nodes, or two of five nodes, started first with clocks that were a day fast. All later appends were stamped a day ahead, even after
the clocks were corrected, and `read --to now` missed them.

**Cause.** `ClusterClock.startWithoutEstimate` took a downtime from the earliest clock of the running nodes, however few those were. The containers logged that time as a lower bound.

**Fix.** A downtime of over 5 minutes needs the reports of a majority of the nodes, whose earliest clock a fast minority cannot supply. Until then the time is unknown, no store opens a container, and status says why.
Continuing at the logged time was rejected: with correct clocks, it would stamp events too early during every staggered start.

**Test.** `ClockFaultTest.ignoresAMinorityOfFastClocksThatStartsFirst`.

**Cost.** After such a stop, the cluster serves only once a majority of its nodes runs, or the others are declared lost.
