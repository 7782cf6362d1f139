# An empty reply to a listing made a restore drop a container's history

**Found by** a model tester of open leads.

**Symptom.** `restore` exited with 0 without one container's streams, and the new cluster then deleted that container's manifests.

**Cause.** `S3ObjectStore.listPage` took a response without `IsTruncated` for an empty last page.

**Fix, test and cost.** Such a response is a retryable failure; see [empty-complete-reply-loses-chunks](empty-complete-reply-loses-chunks.md).
`BrokenResponseTest.failsEverySingleRequest` shows it.
