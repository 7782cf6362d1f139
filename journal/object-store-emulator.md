# The object store emulator

This entry describes the S3 subset and the faults that the emulator provides.

The emulator is the S3 server of a local cluster, of the tests and of the benchmarks. `tierstream cluster start` runs it
as its own process on loopback. It takes path-style requests and accepts any credentials.

An object is the file `<data_directory>/<bucket>/<key>`. An upload streams to `<data_directory>/.uploads`, and is
verified, synced and renamed before the response. A file in a bucket is therefore complete and durable.

## Operations

| Operation | Supported |
| --- | --- |
| CreateBucket, HeadBucket | Creating an existing bucket succeeds. |
| PutObject | Plain and `aws-chunked` bodies, CRC32 and CRC32C as header or trailer, `Expect: 100-continue`, `If-None-Match: *` |
| GetObject, HeadObject | One byte range. Conditional headers are ignored. |
| DeleteObject, DeleteObjects | Up to 1,000 keys a request |
| ListObjectsV2 | `prefix`, `delimiter`, `start-after`, `max-keys`, `continuation-token`, `encoding-type` |
| Multipart uploads | Create, UploadPart, UploadPartCopy with a range and CRC32C, Complete with the 5 MiB limit, Abort, and List in one page. They end with the process. |

Other operations, including CopyObject, return 501 `NotImplemented`. Other differences from S3:

- A key must be a relative file path: no empty, `.` or `..` segment, no control character, at most 255 bytes a segment.
  `a` and `a/b` cannot both exist. Such keys return 400 `InvalidArgument`.
- Signatures, `Content-MD5` and other checksum algorithms are not verified. The entity tag is not an MD5 digest.
- Content type and user metadata are not stored.

## Faults

```
bin/tierstream object-store set --put-latency 300ms --write-bandwidth 20MB/s
bin/tierstream object-store set --reset
```

The command calls these endpoints through `S3EmulatorClient`. They answer with `name=value` lines, and faults do not
apply to them.

| Request | Effect |
| --- | --- |
| `PUT /_admin/faults?name=value&...` | Changes the named faults, or none of them if a value is invalid |
| `GET /_admin/faults` | Returns the faults |
| `DELETE /_admin/faults` | Removes all faults |
| `GET /_admin/counters` | Returns `put_count`, `put_bytes`, `get_count`, `get_bytes` and `injected_error_count` since the start, and the present `stored_object_count` and `stored_bytes` |

| Fault | Effect |
| --- | --- |
| `put_latency_ms` | Delays each new PUT, POST and DELETE after its body has arrived |
| `get_latency_ms` | Delays each new GET and HEAD |
| `write_bytes_per_s` | Limits all uploads together, including those in progress; 0 is no limit |
| `error_rate` | Fails this fraction of requests with 503 `SlowDown` or 500 `InternalError`, without effect; 1 is an outage |

## Throughput

With 8 parallel uploads of 32 MiB to tmpfs and CRC32C verification, the emulator stored 2.1 to 2.8 GB/s on a shared
32-core AMD EPYC virtual machine. Its peak resident memory was 410 MiB with `-Xmx128m`.
[The object store client entry](object-store-client.md) describes the measurement.
