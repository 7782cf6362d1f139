# Revoking a token failed Kafka commits that used another token

**Found by** a model tester of the clients.

**Symptom.** Two tokens of one principal committed offsets of one group. When one was revoked, commits with the other got the
non-retryable `GROUP_AUTHORIZATION_FAILED`.

**Cause.** The tokens of a principal share a group's `TableHandle`, which passed the error of one update to all waiting and later ones. The
coordinator also loads, lists and stores groups with the token of the latest request, on behalf of other requests.

**Fix.** `TableHandle` reports `UNAUTHENTICATED` and `PERMISSION_DENIED` only to the client that was refused, and `UNAVAILABLE` to the others. A group
request converts `UNAUTHENTICATED` to the retryable `NOT_COORDINATOR`, which covers the coordinator's shared requests.

**Tests.** `refusedUpdateFailsTheUpdatesOfAnotherTokenRetryably` and `loadWithARevokedTokenFailsTheRequestOfAnotherTokenRetryably` in the Kafka `GroupCoordinatorTest`.

**Cost.** A client whose token is revoked during a group request learns of it at its next request.
