# A node refused its own cut on a stream of 2,000 segments

**Found by** a model tester of the listeners: a cut of 173,193 characters gave 400 as `from`. The cause, fix and test are those of
[http-cut-too-long](http-cut-too-long.md).
