# A writer with a backlog livelocked on a slow uplink

**Found by** a model tester of appends.

**Symptom.** At 1 Mbit/s, `tierstream append` sent 18.7 MB, stored 2,435 of 6,000 events of 1 KB, and timed out.

**Cause.** `OwnerConnection` reconnected after 4 s without a whole message, and so discarded each request that took longer to send.

**Fix.** Every received byte ends a silence (`Connection.getTransferProgress`). A node that has been reading one frame for 200 ms sends an empty frame, and
repeats that while bytes arrive. The client's own socket writes were rejected as evidence, since kernels buffer megabytes for a paused peer too. A paused
node sends no empty frame, and is noticed as soon as before. A lost connection also halves the request size.

The first version still livelocked in the simulation: view polls timed out on the saturated link, and the client changed to a forwarded route and back. It now keeps
a direct route that had input in the last second, which is no longer than the delay before forwarding.

**Tests.** `SlowDeliveryTest` (the slow links, and the pause during a transfer), and the two tests of empty frames in `SocketConnectionTest`.

**Cost.** The wire protocol has a frame of length 0, from the accepting end only.
