# A slow reader was closed as stalled

**Found by** a model tester of the clients.

**Symptom.** An HTTP client that read continuously, 10 KB/s of small events or 64 KB/s of 7.9 MB events, was closed after 60 s, in mid-line and without an error line.

**Cause.** There were three:

- `HttpConnection` counted only a change of Netty's writability as progress, which needs a whole large line to be written.
- The kernel reports a socket as writable only when a third of its send buffer of up to 4 MB is free. So `StallMonitor`, which counts written bytes, also closed a peer below about 45 KB/s.
- The idle timeout of 60 s, or 10 s before a close, ran while the end of a finished HTTP response was still unwritten.

**Fix.** `SendProbe` reads from `TCP_INFO` whether the kernel has sent new data; without epoll, it attempts a write. The HTTP, Kafka and native ports count that as progress. HTTP also counts
partial writes, and its idle timeout starts when the output is written. `TCP_NOTSENT_LOWAT` was rejected, since it changes the writes of fast connections too.

A node sees progress only when the client's kernel opens its receive window. A slow HTTP read is still ended after 3 s while others wait for its memory, since it would starve them.
Cuts still follow whole batches.

**Tests.** `HttpTimeoutTest.closesAConnectionWithOutputOnlyAfterItsClientStopsReading`, `StallMonitorTest.closesASocketOnlyAfterItsSlowPeerStopsReading`,
`ClientLimitsTest.countsEachSmallReadAsProgress`.

**Cost.** Up to four system calls a second for a socket with a full send buffer. Slow readers hold their memory for longer, within the existing limits.
