# The test of a refused certificate failed on busy cores

**Found by** a run of `.ci/run`. `S3ObjectStoreTest.refusesAnUntrustedCertificateAndSaysSo` got "the connection was closed" after 3.9 s. It did not repeat in 400 runs, but did in 7 of 12 with a scratch delay of the SDK's pool.

**Cause.** If the handshake fails before the request has acquired the connection, the pool opens another. The test's server accepted only one, so the second handshake timed out.

**Wrong guesses.** Reporting the last handshake's failure for a closed connection, and a longer timeout for the handshake, both left the failure in place.

**Fix.** The test's server refuses every connection until the request ends. The product is unchanged.
