# A history read continued at the rate of one slow node

**Found by** a model tester of health detection. It was a regression of [history-read-slow-link-livelock](history-read-slow-link-livelock.md).

**Symptom.** One of three nodes sent at 256 kbit/s. A read of 40 MB had returned 24,000 of 40,000 events after 45 s. Release 2 took 4.1 s.

**Cause.** `HistoryClient` took every received byte for progress, and had no other reason to leave a node.

**Fix.** `TransferMeter` measures each node's rate while it has requests. After 1.5 s in transfer, a node's requests move to an idle node that has been four times as fast,
or that has not been tried yet, and the slow node is avoided for 10 s. A node that was left or has failed counts as no faster than any other until it delivers a slice.
So requests cannot move in a cycle when the slow link is the reader's own. The tester's case then took 7.5 s, at a load average of about 100.

**Tests.** `SlowDeliveryTest.movesFetchesFromANodeOnASlowLink` fails without the fix. `repeatsLittleWhenTheLinkOfTheReaderIsSlow` bounds its cost.

**Failed attempt.** A sample that restarted whenever the node was idle missed a node that gets one small slice at a time.

**Cost.** A reader on a slow link can discard 1.5 s of transfer for each node. A single outstanding slice is not moved to an untried node, so a read of only one slice
still runs at the rate of the node that it asks.
