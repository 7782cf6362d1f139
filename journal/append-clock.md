# One append clock per store

The simulator failed in about 1% of its seeds, in three ways. Two had one cause.

| Symptom | Cause | Change |
| --- | --- | --- |
| A paced reader stalls; a truncation at an event's time is refused as future | Each container created its clock when it opened, so a failover took a wall clock jump at once: in one seed, 13 days. Backward jumps were always taken at once, and set the cluster's time back | The clock belongs to the store's event loop, and follows jumps in both directions at 10% of real time |
| Expired slices stay for more than 40 s | Compaction and orphan collection each took a turn at the index between two batches of drops | Both wait while drops are behind |

The first guess was that the checks were wrong, since a paced reader must wait through a gap in append time. They are unchanged.

The price is that a store which starts with a wrong clock needs a restart to take the correction quickly. `AppendTimeBoundTest` and
`AppendTest` restart a store with a clock that is far behind.

## Stores that start days apart

That change left the simulator's stores seconds apart. In 15% of the seeds a minority now starts up to 20 days ahead or behind,
until the faults heal. Those seeds keep every safety check. They have no paced readers, which rightly wait through a gap of days,
and their last truncation is at most at the present. The first 300 seeds with it always on passed.

Starting a store's clock from the voters' median would avoid future stamps, and was not built: with one of three voters down
and one wrong, a store must either guess or refuse appends.
