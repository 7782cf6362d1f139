# A half-closed socket logged an error with a stack trace

**Found by** a model tester of the append path. No release has it.

**Symptom.** After a process with 400 writers was killed, the nodes logged `epoll_ctl(..) failed with error(-2)` for each paused connection: 1,077 traces after 8 kills. No event was affected.

**Cause.** An accepted socket whose input has ended stays open until its turn among the [socket tasks](../interference.md). Netty has removed it from the epoll set by then, so resuming its input failed.

**Fix.** `SocketConnection` no longer pauses or resumes a socket whose input has ended. A blocked write or the TLS handler can still ask for an event, so `ChannelInput` treats that failure as a lost peer.

**Test.** `HalfClosureTest`, which covers pausing and resuming.
