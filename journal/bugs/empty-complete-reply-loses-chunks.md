# An empty reply to CompleteMultipartUpload made merged events unreadable

**Found by** a model tester of tiering.

**Symptom.** One `CompleteMultipartUpload` got status 200 with an empty body, and created no object. The index replaced three intact chunks by it.

**Cause.** The SDK reports success for status 200 with an empty body, and `MultipartCopier` discarded the response. The SDK also detects a cut-off
body only by `Content-Length`, so a chunked reply whose connection breaks looks complete.

**Fix.** Every response needs a field that proves its result, or the request fails as retryable:

| Request | Needs |
| --- | --- |
| PUT, `UploadPart`, `UploadPartCopy` | An ETag |
| `CreateMultipartUpload` | An upload id. Without one, the parts were sent as whole objects |
| `CompleteMultipartUpload` | An ETag, and then the expected size from HEAD, or the read-back |
| Both listings | `IsTruncated`; a page with keys needs none, since its caller asks for the next |
| GET | Content of the stated `Content-Length`, or else the same size from HEAD |
| HEAD | An ETag and a length. Its 404 has no error code, so a GET tells a missing object from a missing bucket |

Batch deletion and ranged GET were already strict, but an empty reply to the latter counted as a corrupt chunk, which fails a reader for good. It is retryable.
The composite checksum is not compared: each part's checksum is, and the key is unique, so an object of that size is this one.

**Test.** `BrokenResponseTest` sends six kinds of broken response to every request. 15 of its 16 cases failed before.

**Cost.** One HEAD for each merge. A service must send the ETags that the S3 API specifies; the emulator lacked one.
