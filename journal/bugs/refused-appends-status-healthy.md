# Status was healthy while a slow object store stalled all appends

**Found by** a model tester of history. With uploads limited to 1 MB/s, appends waited for over 60 s, and status reported no problem.

**Cause.** No problem code described throttling, and `object_store_failing` needs failed requests.

**Fix.** `ThrottleMonitor` raises `appends_throttled` once a lack of journal space has paced or refused a container's appends for 3 s.
The message gives the container, its untiered bytes and the free space of its fullest replica.

**Test.** `GreyFailureTest.slowUploadsOfAllStoresAreReportedAndCauseNoFailover`. **Cost.** A new problem code; a throttled cluster is no longer `healthy`.
