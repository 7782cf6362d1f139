# A voter without the controller role counted as healthy

**Found by** a model tester of the operator's tools, after replacing an added voter with the founding settings. The cause, fix and tests are in
[unusable-voter-status-healthy](unusable-voter-status-healthy.md).
