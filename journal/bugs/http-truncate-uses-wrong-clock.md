# One wrong clock made a truncation delete recent events

**Found by** a model tester of the operator's tools. `{"before": "1h"}`, sent to a node whose clock was an hour fast, expired events of 20 s ago.
`stream truncate --before 1h` did the same with the caller's clock.

**Cause.** `TimeParser` resolved `now` and durations with the local wall clock, and the controller refuses only future times.

**Fix.** The parser has no clock, and returns a `TimeArgument`. HTTP resolves it with the node's estimate of the cluster time, and the command line
asks the controller (`GetClusterTime`). A truncation needs more, because the cluster time itself steps when most clocks restart fast or are
confirmed, which makes recent events look old. The controller therefore converts its duration as it does for retention, without the steps.
A follower with an end time also asks for the cluster time, since with a slow clock it would otherwise wait for its own.

**Test.** `RelativeTimeTest`; `ClockFaultTest.truncatesByAgeWhateverTheCallersClockShows`,
`truncationByAgeDoesNotCountTheStepOfARestartWithFastClocks` and `followerWithASlowClockEndsWhenTheClusterTimeReachesItsEnd`.

**Cost.** Two messages, and one more connection for a command with a relative time. A truncation by duration keeps events longer by the downtimes
of the whole cluster since then. A node answers 503 to a relative time until it has learned the cluster time.
