# A callback's checked exception failed the client

**Found by** a model tester of appends. One `AppendCallback` threw an `IOException`, as a Kotlin lambda can. The whole client failed with `INTERNAL`,
and 49 of 99 events of the acknowledged batch never completed.

**Cause.** `PendingEvent.complete` caught only `RuntimeException`, and the batch was already unlinked when the exception left the loop.

**Fix.** It catches every `Throwable`, as `CompletableFuture` does for the futures' callbacks. `StreamWriter.abort` uses the same method.

**Test.** `TierstreamClientTest.completesEveryEventAfterACallbacksError`. **Cost.** None.
