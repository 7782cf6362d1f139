# Without the voters, a writer that was idle during a split stalled

**Found by** a model tester of the core.

**Symptom.** A segment was split and moved to the index while its writer was idle. Then all voters stopped, and that writer stored nothing until one returned.

**Cause.** The refusal of an archived segment names no successors, so that an append never waits for the object store. The writer then asked only the controller.

**Fix.** It also asks the container, which reads the index. At first that needed the read right: see [append-only-writer-needs-controller](append-only-writer-needs-controller.md).

**Test.** `ExactlyOnceTest.fetchesTheSuccessorsOfAnArchivedSegmentWithoutTheController`.

**Cost.** One index lookup after such a refusal.
