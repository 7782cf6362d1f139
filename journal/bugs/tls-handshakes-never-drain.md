# A secured cluster with little CPU did not recover from a pause

**Found by** a model developer, while examining a failed run of the promise checker. That run's own cause was [probably the checker's proxy](checker-proxy-limits-accept-rate.md).

**Symptom.** Three nodes were confined to one core, with 70 clients and no proxy, and paused for 12 s. The clients recovered after 62 s in one run, and not within 120 s in another.

**Cause.** A caller whose request times out closes its connection and opens another, but the closed one still completed its handshake. Once the backlog of a node's
accepting thread exceeded those timeouts, the retries kept it there.

**Failed attempt.** The node started the newest handshake first, and skipped closed sockets. The case then did not recover within 120 s. Frequent probes are always
the newest, and probably displaced the connections of the journal.

**Fix.** Output stays queued until the handshake ends. A new connection takes the socket of a closed one to the same name and address whose handshake is in progress,
and discards that one's output. The case recovered after 39 s in its one run, and each accepting thread took 0.6 s of CPU instead of 2.3 to 8.5 s.

**Test.** `AbandonedHandshakeTest.retriesContinueTheAbandonedHandshakeAndSendOnlyTheirOwnOutput`.

**Cost.** If a path fails during a handshake, retries stay on that socket until its timeout of 10 s.

**Limits.** A [backlog of over 10 s](handshake-backlog-exceeds-timeout.md) needed a further fix. The retry rules of Kafka and HTTP clients are their own, and no promise covers them.
