# Retention by age expired untiered events

**Found by** reading `RetentionPolicy` for [salvage-retention-adopts-foreign-mark](salvage-retention-adopts-foreign-mark.md). The manual says that limits apply only to tiered events.

**Cause.** Once any tiered event was due, the start moved to the present minus the retention, also past untiered events. In an outage of the object
store that outlasted a shortened retention, those expired without ever reaching the bucket.

**Fix.** Containers report the time of their oldest untiered window with events of the stream, and no limit moves the start beyond it. A stream
therefore needs the reports of all its containers.

**Test.** `RetentionLimitTest.ageLimitKeepsUntieredEventsUntilTheyAreTiered`.

**Cost.** With a retention below `tiering.window-age`, events stay until their window is tiered.
