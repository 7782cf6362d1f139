# A delayed snapshot gave a voter its earlier configuration, and split the controller in two

**Found by** a model tester of voter changes. A leader was cut off as it sent a snapshot, two voters were replaced, and TCP then delivered the request.
The recipient refused it, yet returned to the old voters, who elected it. Two groups committed, and confirmed streams and updates were lost.

**Cause.** Ratis 3.3 adopts and saves the configuration of every snapshot request, whatever it answers. That configuration is the leader's latest,
not the snapshot's. A model developer found the other cases in its source.

| Request | Ratis | Fix in `RaftCallHandler` |
| --- | --- | --- |
| Of a superseded term | Adopts the configuration. | A heartbeat checks the term first. |
| Late or repeated, in the current term | Drops all later configurations. | Only the last chunk of a needed snapshot keeps its configuration. A log that contains the snapshot's last entry is committed instead. |
| With a configuration after the snapshot, as after any election | Returns to the configuration of the old log at the next append. | The configuration gets the snapshot's index. |
| Followed by a crash | Can keep the snapshot without its configuration. | The configuration is saved first. |

A configuration that is ahead of the log is safe: it differs by at most one voter from a committed one, so a majority of it refuses a candidate that lacks a committed entry.

**Rejected.** Sending the configuration as of the snapshot needs it stored with the snapshot, and would not protect against a leader of an earlier release.

**Tests.** In `RatisFollowerTest`: `lateSnapshotKeepsALaterConfiguration`, `repeatedSnapshotKeepsALaterConfiguration`,
`appendAfterASnapshotKeepsItsConfiguration` and `configurationIsDurableBeforeItsSnapshot`.

**Cost.** One more small synced write for each installed snapshot.
