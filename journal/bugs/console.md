# Wrong figures and an incomplete sign-out in the console

**Found by** a model tester in a browser. The tests are in `usage.test.js` unless another is named.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| Without a quorum, a node had a fresh "0 segments, 0 B", and the lag was 0 s | Sums over no reports. The API and `cluster status` give null unless all of a node's containers have reported, and the page says "unknown". | "shows figures that nobody has reported as unknown"; `ProblemReportTest.reportsNodesAndTheirProblemsWithoutLeader` |
| The badge stayed "healthy" for 11 to 16 s | It changed only when the request ended. It now changes after 2 s without an answer. | "ends the healthy badge before a status request times out" |
| After a sign-out on another node, Back showed administrator data | Each origin has its own storage, which another cannot clear. A token now survives only a reload. | "shows nothing on Back after a sign-out on another node" |
| "the node is unreachable" stayed after its return | The status of an interrupted read was in the present tense. | `faults.test.js`, the pause |
| A failed Next lost the page, and Previous took Next's position | The table was cleared before the read, and absent buttons took no space. | "keeps the page and the position of Next after a failed step" |
| Totals included expired events silently; Enter denied the only listed stream | The summary says so, and Enter opens the only match. | "opens the only match on Enter, and says that its totals include expired events" |
| An open event blocked the sign-in form | The modal dialog stayed open. | "closes an open event when its token is refused" |

**Cost.** A user signs in again after leaving the page. Two fields of `GET /v1/cluster` can be null.
