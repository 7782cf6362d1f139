# A resend completed one key's callbacks out of order

**Found by** a model tester of values. After a split, the callbacks of a resend ran for the sequences 0 to 99, 200 to 299, and then 100 to 199.

**Cause.** `DuplicateVerifier` completed every event that it had found so far, once it had found the first.

**Fix.** A found event stays in the queue while an earlier one of its key does, also one that the search has left out. Stopping at the first missing event of any key would be simpler,
but after a merge the keys of two containers alternate, and each search would then complete one event.

**Test.** `ResendVerificationTest.completesTheResentEventsOfAKeyInOrder`. **Cost.** The events that stay are sent and looked up once more. New events cost nothing.
