# Where the time goes

The main job at full size is 2,000,000 telemetry events/s.

## The question for separate machines

One 32-core machine is CPU-bound at 1,200,000 events/s, so it cannot run the job at full size, and it has no network. On the 24 servers that the target allows,
is an append's time spent computing, sending, on disk or waiting, and are the slowest appends those of a few machines or of all?
