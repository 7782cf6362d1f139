# Cut-off clients and early stops

**A client that cannot reach one node** waited until the link healed. Moving the containers would let any client cause a failover, so another
node forwards instead.

- Silence on a container's connection proves nothing, since an idle stream is silent too. The client uses its view polls, which every node answers.
- A refused connection counts only after 1 s. By then a crashed node's containers have new owners, so a failover never passes through a forwarder.
- The controller service is forwarded too: the node may be the leader, without which no writer opens.
- A forwarder connects as a node. It therefore requires a token as the first message, and passes it on for the destination to check.

**SIGTERM** stopped a node while the previous one of a rolling restart had not caught up. The node now asks the leader first, and only then
announces its drain. It also waits for a node that is down, because one that is starting looks the same. Stopping nodes at first counted as
running, which [let two leave together](bugs/two-sigterms-drop-quorum.md).

On a machine with eight runnable threads for each core, the previous node needed 13 s to start its JVM, and the 20 s passed before it had caught up.
