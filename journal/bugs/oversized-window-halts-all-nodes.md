# A tiering window over 2 GiB halted every node that owned it

**Found by** a model tester of peak load.

**Symptom.** On large nodes, compressible events followed by incompressible ones made a window of 3.3 GiB. Each owner halted with "cannot encode a window".

**Cause.** The window for compressible events grows with the container's share of the load, without a limit. A stream's slices became one chunk, and a chunk is one buffer with an `int` capacity.

**Fix.** A window closes at 512 MiB at the latest. `ChunkEncoder` starts another chunk after 1 GiB, so that a window which is already in a journal can be
tiered. `ContainerState` treats each of a stream's chunks in a window by itself.

**Test.** `LargeWindowTest`, with sizes scaled down through the slice size.

**Cost.** None with windows below 512 MiB.
