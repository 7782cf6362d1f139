# A short pause failed Kafka topic changes without a retry

**Found by** a model tester of the listeners.

**Symptom.** After a node paused for 2.5 s, `createTopics` and `deleteTopics` failed at once with `TimeoutException`.

**Cause.** The refusal of the [guard](abandoned-admin-request.md) became `REQUEST_TIMED_OUT`. That is a `RetriableException`, which is all that the test checked, but
the admin client passes it to the application.

**Fix.** `TopicChangeGuard` answers `NOT_CONTROLLER`, after which the client repeats the whole request. If another topic of the request has already passed the
guard, the error stays `REQUEST_TIMED_OUT`, since a repeat would report that topic's own creation as a conflict.

**Test.** `AbandonedKafkaRequestTest.refusesATopicChangeWithNotController`. **Cost.** None.
