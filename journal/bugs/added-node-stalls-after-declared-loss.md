# A node that joined after a declared loss stalled healthy streams

**Found by** a model tester of the operator's tools.

**Symptom.** The cluster had once declared the loss of a voter without a leader. Later, a node with a new id joined while another was down. After the next
automatic split, new writers, reads and the creation of a stream hung until that node returned or was declared lost. No event was lost.

**Cause.** The new container awaits every journal node ([salvage-misses-later-containers](salvage-misses-later-containers.md)). `Placement` offered every
container of a store that is up, and preferred this one, which had no load. A layout names a pending successor at once, so requests waited for it.

**Fix.** `Placement` offers only containers whose owner has reported them ready in the current epoch, for creations, splits, merges and moves. That also
excludes a container whose recovery after a failover is blocked. The source is the heartbeats, not the load reports: every voter receives them, so a new
leader can place segments at once. Without a ready container, a creation or scale fails with the retryable `UNAVAILABLE`.

**Test.** `ReadyPlacementTest`.

**Cost.** A stream that is created while some containers recover starts on the others only, until its load moves it. After a start of all nodes, a creation
waits for the first ready container, which includes up to 10 s for an object store that does not answer.

**What remains.** The added container still waits, and with it the balancing of containers and the end of a drain.
