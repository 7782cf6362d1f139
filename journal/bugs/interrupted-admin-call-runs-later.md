# An interrupted administrative call ran later

**Found by** a model tester of the core.

**Symptom.** `deleteStream` was interrupted while its client was cut off. The stream was deleted, created again and written, and the abandoned call then deleted the new one.
An interrupted `updateStream` also replaced a later, confirmed retention, in 3 of 8 streams.

**Cause.** An interrupt ended only the wait. The operation continued on the client's loop, with its lookups and retries.

**Fix.** Every `Admin` call has its own scope of `ClusterClient`, which sends and repeats no request once the call has returned or thrown. An attempt that is already on its way still has its
deadline, and a change of a stream or group its condition.

**Test.** `TierstreamClientTest.repeatsNoRequestOfAnInterruptedAdminCall`.

**Cost.** None.
