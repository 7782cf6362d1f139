# Two nodes that restarted at each other's IP addresses stopped the cluster

**Found by** a model tester of other systems' bug reports. After 122 s there was no controller leader, although name resolution was right.

**Cause.** A survivor connected to the cached address. The wrong node answered each request with a refusal, so the connection never timed out,
and the name was never resolved again.

**Fix.** `HostWatch` resolves a connection's host name every 5 s, and closes the connection once the name no longer has the peer's address. A failed
lookup closes nothing. Announcing the expected node id was the first idea, but controller clients, heartbeats, token polls and the voters' state
queries know only an address. The transport is the one place that covers them all.

**Test.** `SocketConnectionTest.closesAConnectionOnlyOnceItsHostNameHasMovedToAnotherAddress`.

**Cost.** One cached lookup every 5 s for each connection to a name. Recovery waits for the JDK's cache, 30 s by default. A name whose answers
rotate through different addresses causes reconnections.
