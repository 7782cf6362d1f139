# A caught-up cut or group that opened during a truncation got DATA_EXPIRED once

**Found by** a model tester of the fix of [failed-scan-expires-position](failed-scan-expires-position.md). No event was skipped.

**Symptom.** A cut or group had read every event of its keys, and its segment was removed. While it opened, a truncation passed the next mark.
It failed with the permanent error `DATA_EXPIRED`, although the same request succeeded when repeated.

**Cause.** `CutVerifier` and `StreamGroups` fetched the start, and then its ends. The truncation had deleted those ends, or it removed the segments to which the position was moved.

**Fix.** Both fetch the start again, a cut only after `DATA_EXPIRED`, and repeat with it if it has passed a mark. Each attempt needs the same proof that no event is unread.
There are at most 8 repetitions, so that an expired position fails even if the start passes a mark during every attempt. A caught-up one then fails too.

**Tests.** `UnusableAncestorEndsTest.positionContinuesIfTheStartPassesAMarkWhileItOpens`, and `positionExpiresIfAnUnreadEventExpiresWhileItOpens` as its control.

**Cost.** One more request to the controller when a cut in a removed segment has expired, or a group with such a position is joined. The group's needs no quorum.

**On real processes.** A model tester saw 0 of 2,017 caught-up cut reads fail during truncations, against 42 of 920 before. In 19 of about 4,400 racing opens,
mostly of groups, a key-filtered position still failed at its first poll, and worked when opened again. That is the case of a running reader in [filtered-position-expires](filtered-position-expires.md).
