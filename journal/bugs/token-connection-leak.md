# Each token that used a listener left sockets open

**Found by** a model tester of edges. One POST with each of 1,900 tokens used all 4,096 descriptors of a node.

**Cause.** The HTTP and Kafka listeners keep a client for each token and loop, and closed its connections only after a revocation.

**Fix.** `IdleConnectionLimiter` counts the sockets of tokens without a running request or a connected Kafka consumer. Beyond a sixteenth of the limit
on open files, or 4,096, it closes those of the least recently used token. Closing whole clients would have opened a writer session for each request.

**Tests.** `IdleConnectionLimiterTest`.

**Cost.** The next request of such a token needs new TLS handshakes. The sockets of tokens that are in use have no limit of their own.
