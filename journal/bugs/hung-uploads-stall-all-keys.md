# One node's hung uploads stalled all keys

**Found by** a model tester of history. One node's PUT requests got no answer. Appends waited for 30 s, and status was healthy for 38 s.

**Cause.** Only failed uploads were a symptom, and they fail after 30 s. Meanwhile the node's untiered entries filled the journal of every replica.

**Fix.** `UploadMeter` reports the age and speed of uploads. A store goes on probation if its oldest upload has lasted 10 s, or 2 s with a half-full journal,
while other stores have uploaded four times as fast. An absolute timeout would put healthy stores on probation under a slow bucket.
Successful uploads also hid hung reads; they now raise `object_store_failing`.

**Tests.** `GreyFailureTest.storeWithSlowUploadsLosesItsContainers` and `uploadsDoNotHideHungReads`. **Cost.** Each heartbeat carries up to 16 upload samples.
