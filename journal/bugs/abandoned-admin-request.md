# A timed-out HTTP delete or truncation ran when its node resumed

**Found by** a model tester of the listeners.

**Symptom.** A client timed out on a paused node, repeated its `DELETE` and its truncation on another, recreated the stream and appended 1,000
events. The node resumed and removed them.

**Cause.** A listener resolves the stream id, the time `now` and the request token when it reads a request, so the protections of the native
protocol began after the delay. Nothing cancelled an operation whose connection had closed. `ConfigureStream` and `ScaleStream` named no stream id, so a
delayed first attempt could also change a recreated stream.

**Fix.** Every change has three steps: a lookup of what it is conditional on, a `ChangeGuard`, and the conditional change.

| Delay | Protection |
| --- | --- |
| Before the request is read, and the close has arrived | The lookup is a round trip, after which the guard sees the closed channel |
| Before the request is read or during the lookup, and the close is lost or queued behind a body | `PauseDetector` reports a pause of 2 s; the guard also refuses a lookup of over 5 s, which covers a node that was cut off |
| After the guard | The change names the stream id, the absolute time, the `configVersion`, the group generation or the table version |

A group reset reads the generation before it searches for its position, so that a slow search is not refused. An HTTP append is refused after a
pause too. A check of the connection alone was rejected, since the close can be missing; an `If-Match` header would not protect stock clients or Kafka.

Neither protocol carries a deadline, so two cases cannot be recognized: a client with a timeout below those limits whose close is lost too, and a
request that the network or a proxy delivers late to a running node. A creation that is delayed after the guard can still create an empty stream.

**Tests.** `AbandonedHttpRequestTest`, `AbandonedKafkaRequestTest`, and the first attempts in `DelayedRepeatTest`.

**Cost.** An update, and a creation through a listener, take one more round trip to the controller. Changes that arrive during a pause or
in the second after it get a retryable error, as do those that waited over 5 s for a controller quorum. `ConfigureStream`, `ScaleStream` and
`Command.ChangeStreamConfig` have new components.
