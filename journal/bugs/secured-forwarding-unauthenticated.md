# With one broken link, a flush failed with "this cluster requires a token"

**Found by** a model tester of history.

**Symptom.** In a secured cluster, the node that writes the Iceberg tables could not reach another store. `stream flush` failed with `UNAUTHENTICATED`.

**Cause.** The node's own client switched to a route through a third node, whose forwarder demanded a token even from a peer with a node's certificate.

**Fix.** `ConnectionAuthenticator` lets a node omit the token on a forwarded service, as on every other. That gives it nothing new: the
destination would accept the same certificate directly. Any other peer still needs a token. Direct routes for nodes' clients would have
failed the flush for as long as the link is broken.

**Tests.** `AccessMatrixTest.forwardsTheRequestOfANodeWithoutAToken`; its other tests show that a client without a token is still refused there.

**Cost.** None.
