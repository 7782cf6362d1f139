# A backlog of TLS handshakes that exceeds their timeout does not drain

**Open.** **Found by** a model developer, as a limit of [an earlier fix](tls-handshakes-never-drain.md). Only a test with scaled times has shown it.

**Symptom.** If a node needs over 10 s for one handshake of each caller that connects at once, the callers that time out never connect, also after the pause that caused the backlog. Open connections continue, and no event is lost.

**Cause.** A caller abandons a handshake after 10 s and starts another. The node serves them in order, so it completes only abandoned ones. Kafka and HTTP clients have their own timeouts, which the node cannot change.

**Fix.** None is merged. A timeout that doubles with each round lets the test pass. But retries continue a pending handshake, so after a hung host is rebooted, its peers would wait for
the grown timeout on a dead socket, which is the likelier fault. Serving the newest handshake first has [failed](tls-handshakes-never-drain.md).

**Test.** `HandshakeBacklogTest.callersConnectAfterAPauseThatExceedsTheHandshakeTimeout` is expected to fail.
