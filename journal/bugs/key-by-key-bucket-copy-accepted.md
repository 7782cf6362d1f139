# A bucket that was copied key by key was accepted without its chunks

**Found by** reading, and reproduced on real processes by a model tester of suspected bugs.

**Symptom.** A copy in key order passed `data/` before the last window, and the nodes stopped before it reached `fence/`. The cluster accepted the copy and tiered
to it, so neither bucket was complete. Of 3,000 acknowledged events, 1,000 were readable, and status was healthy for over 30 s.

**Cause.** A new owner took a fence record as proof of the chunks that it had confirmed. That holds only for a copy of one moment.

**Fix.** `MissingChunkFinder` requires the newest chunks of every stream: 256 for a container, shared equally, and at least two for each stream. A copy in key order
lacks the uploads to each prefix after it has passed that, so the container's last chunk alone proves nothing about another stream.
The check precedes the phase `CHECKED`, so no container writes to the copy. It follows `COMPARED`, so appends and reads do not wait for it.

| Option | Why not |
| --- | --- |
| Require every chunk of the index | Exact, but each start of all stores would list the whole history before it tiers, and one chunk lost years ago would stop all tiering. |
| Repeat the check at each failover | The first bucket has passed it, and a running cluster's next manifest outdates any copy. An extra bucket has no barrier, so every owner checks that. |
| Audit fully if the bucket's URL has changed | A copy behind the same endpoint and name has the same URL. |

**Limit.** A copy that lacks only an older chunk, such as a merge of old ones, is accepted. `ChunkAuditor` reports it later.

**Cost.** After a start of all stores, up to 256 requests of one byte for each container, or two for each of its streams, and the index pages of those chunks. The time was not measured.
A recent chunk that the real bucket has lost now stops tiering after such a start, until an operator stores a placeholder.

**Test.** `KeyByKeyCopyTest`.
