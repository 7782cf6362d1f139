# Messages and files that outgrow their limits

The simulator runs with tiny sizes, so it cannot reach the 48 MiB frame limit or fill a file system. A review of every list in
the protocol, and runs on real nodes, found the following.

| Case | Observed | Decision |
| --- | --- | --- |
| 24,576 writers with 1 KiB keys in one segment | The seal's result was 51 MB. The controller closed the connection and repeated the request; the successors stayed pending | Pages of 4 MiB, from the parent and to the successors. Refusing the seal would leave the segment unable to split. With pages of 100 bytes, 500 simulated seeds passed |
| 200 refused batches, each naming 200 successors with 1 KB boundaries | One result of 81 MB | A result names about 4 MiB of successors. The other writers already had a lookup for refusals without any |
| One request that merges 2,000 segments and splits them elsewhere | Accepted; each parent would store every successor | Refused above 16 MiB; two requests do the same |
| Any other response beyond the limit | Indistinguishable from a lost connection, and repeated until the timeout | Replaced by a failure that names the limit |
| A 120 MiB file system under a 1 GiB journal, in an object store outage | The replica left service and no event was lost. After a restart the node halted, because Raft could not start a log segment | The capacity is lowered to the free space at start-up. Refusing to start would turn a smaller disk into an outage. On 600 MiB the journal then stopped at 253 MiB, and writers were throttled |

Nodes that share one file system each count all of its free space.
