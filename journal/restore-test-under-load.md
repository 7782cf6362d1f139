# The restore test assumed that the bucket answers within 10 s

`RestoreIT` failed once, at a load average above 100 on 32 cores: a new cluster on another cluster's bucket started, where the test expected a refusal.
The node's log was gone, so the cause is inferred. After 10 s without an answer from the bucket, a node serves as in an outage, and exits once it reads
the foreign owner. By reading, that is the only way for this start to succeed, and a delay of 12 s reproduces it. The manual promises the exit, and not a failed start.

The test now accepts a successful start only if it came over 10 s after the election, and the node then exits with the refusal. A second model developer
checked the replacement, found that its first version counted the start of the JVM, and wrote this one. It fails if the refusal is dropped.
If the wait for the first check is dropped, it fails only with a slow bucket, since the refusal usually comes first anyway.
