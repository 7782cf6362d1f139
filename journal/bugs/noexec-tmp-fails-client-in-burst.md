# With a `noexec` temporary directory, a client failed at its first burst

**Found by** a model tester of other systems' bug reports. Connecting and 200 single appends worked. The first burst failed the client for good with
`UnsatisfiedLinkError`, and nodes halted at their first index task.

**Cause.** zstd-jni extracts its library to `java.io.tmpdir` at its first use, which came only under load.

**Fix.** `JvmCheck` loads it when a client connects and when a node starts, and the refusal names `java.io.tmpdir`. Sending uncompressed was
rejected: a reader needs zstd for packed values and chunks, so the failure would only have moved.

**Test.** `JvmCheckTest.refusesAJvmThatCannotExtractZstd`.

**Cost.** Every client loads the library, and one that only ever sent small requests from such a host must set the property.
