# A backlog of TLS handshakes that exceeded their timeout did not drain

**Found by** a model developer, as a limit of [an earlier fix](tls-handshakes-never-drain.md). Only a test with scaled times has shown it.

**Symptom.** If a node needed over 10 s for one handshake of each caller that connected at once, the callers that timed out never connected, also after the pause that caused the backlog. Open connections continued, and no event was lost.

**Cause.** A caller abandoned a handshake after 10 s and started another. The node serves them in order, so it completed only abandoned ones.

**Fix.** The timeout for a peer doubles whenever it expires, up to 160 s, until a handshake succeeds. That alone had been rejected: retries continue a pending handshake, so after a hung host
is rebooted, its peers would wait for the grown timeout on a dead socket. Such a socket therefore sends TCP keep-alives every 2 s. A busy node's kernel answers them, and a rebooted one resets the connection.
A node also skips the handshake of a socket whose caller has already closed it.

**Limits.** The keep-alives continue for the life of that connection. Kafka and HTTP clients have their own timeouts, which the node cannot change. No test reboots a host.

**Tests.** `HandshakeBacklogTest.callersConnectAfterAPauseThatExceedsTheHandshakeTimeout`, and `SocketProviderTest` for the socket options.
