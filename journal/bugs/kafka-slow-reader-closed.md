# The Kafka port closed a slow reader as idle

**Found by** a model's reading of the code after [the same bug in HTTP](http-slow-reader-closed.md). It was shown only in a unit test.

**Symptom.** A connection was closed in the middle of a response that took over 10 minutes to read.

**Cause.** Netty's idle timeout counts only completed writes.

**Fix.** `KafkaConnection` ignores the timeout while output is unwritten. `StallMonitor` still closes a connection that reads nothing for 30 s.

**Test.** `FetchTest.closesAnIdleConnectionOnlyAfterItsResponseIsWritten`.

**Cost.** Such a reader holds its response's memory for longer, within the existing limits.
