# The checker's proxy delayed new connections on a busy machine

**Found by** model developers, in two runs of the promise checker at load averages of 55 to 100 on 32 cores. **The cause is inferred.**

**Symptom.** Nodes reported that other nodes accepted no connections, although no fault applied between them. Established connections worked. One run did not heal within 2 minutes
of a pause, and had a stall of 9.9 s in `client_cut_off`. The other had stalls of 34 and 64 s in 2 of 21 such faults.

**Cause.** The proxy's accept loop started a platform thread for each connection, which waits until that thread runs. That took 19 ms in a separate measurement on saturated cores,
so retries could keep its queue full. The nodes' own accepting threads logged no slow iteration during the failure to heal. The proxy's queue was not measured.
The first guess was [the nodes' TLS handshakes](tls-handshakes-never-drain.md), but the second run had no TLS.

**Fix.** The proxy starts virtual threads, in 0.25 ms. No limit, workload or seed changed. With the second run's seed and options, the longest stall in 16 faults was 4.2 s.

**Test.** None, since the difference is only in speed.
