# A voter on an old copy of its directory forgot streams and deleted history

**Found by** a model tester of the operator's tools, and as `old-single-voter-reuses-stream-ids` by a model tester of the core. The only voter started
from a copy, beside intact stores. Status was healthy. A replaced retention deleted 100 flushed events, and a new stream got a forgotten stream's id,
returned its 200 events, and deleted its chunks.

**Cause.** `VoterRecovery` had no other voter to ask, and `ManifestVerifier` compares only the containers' logs with the bucket.

**Fix.** Each leadership logs a random id and counts its commands. The leader sends that `StatePosition` to the nodes, which save it and report it in
their heartbeats. `RollbackGuard` lets an elected voter lead only while its history contains every reported position, and a voter that has just
started first waits for half of the other nodes, or 3 s. A node that reports later ends the leadership before it is given any container.

| Option | Why not |
| --- | --- |
| A high-water mark in each container's log | A container recovers only after the old controller has granted it an epoch. |
| A plain counter or the Raft index | The old log passes it while the only witness is away. |
| Exit the process | Its journal replica would leave too, status could not name the cause, and no salvage could run. |

`declare-lost` overrides the guard, because its manual says that it can lose recent metadata, and a wiped majority could otherwise never continue.

**What remains.** A copy is not recognized if it lacks only the last 250 ms before all nodes crashed, or if no node with a later position ever returns.

**Tests.** `RollbackTest`, `PositionWriterTest`.

**Cost.** Format version 3: one command for each election, up to 1,000 positions in a snapshot, and a file that each node syncs up to five times a second while the state changes.
