# Cost

This calculation uses measurements of release 0.1.0.

The example is a fleet of 40,000 trucks that sends 2 GB/s and keeps two years. That is its peak rate, so the results are upper bounds:
5.256 PB in a month of 730 hours, and 126 PB in all. A GB is 10^9 bytes. Servers and their disks are not included.

## Inputs

| Per byte or GB appended | Incompressible 1 KiB values | JSON telemetry, 1 KB |
| --- | --- | --- |
| Stored bytes | 1.005 | 0.104 |
| Object writes per GB | 30 | 33 |
| Journal bytes for each copy | 1.05 | About 0.27 |

The first two rows are `written_bytes_per_value_byte` and `object_writes_per_gb` of `bench ingest --rate 200000` and
`bench ingest --rate 100000 --payload telemetry`, one run of 10 s each with default settings; longer runs make fewer writes per GB.
The incompressible journal bytes are from the rate at
which a node reused its files, to within about 3%, and the journal compresses telemetry to about a quarter. The telemetry is generated, and real data may compress less: measure
`stored_bytes` of a sample of your own, and scale the storage rows.

Incompressible 100-byte values (`--rate 500000 --event-size 100`) take 1.003 stored bytes per byte and 69 writes per GB. The targets, 1.03 and 100, are met.

The prices are assumed list prices of Amazon S3 in us-east-1, in USD. Check them against your provider's.

| Class | GB for a month | 1,000 writes or moves | 1,000 reads | GB retrieved |
| --- | --- | --- | --- | --- |
| Standard, above 500 TB | 0.021 | 0.005 | 0.0004 | 0 |
| Standard-IA | 0.0125 | 0.01 | 0.001 | 0.01 |
| Glacier Instant Retrieval | 0.004 | 0.02 | 0.01 | 0.03 |

Traffic between zones is assumed to cost 0.02 for each GB, and traffic to S3 within the region nothing.

## One month, with two years stored

| USD | Incompressible | Telemetry |
| --- | --- | --- |
| Storage, all in Standard | 2,662,000 | 275,000 |
| or with Standard-IA after 30 days, moves included | 1,631,000 | 170,000 |
| or with Glacier Instant Retrieval after 30 days, moves included | **600,000** | **65,000** |
| Object writes | 790 | 870 |
| Two journal copies to other zones | 221,000 | 57,000 |
| Writers in another zone than the owner, two thirds of them | 70,000 | 70,000 at most, less with large batches |
| One replay of a month of one region in ten, from Glacier Instant Retrieval, in reads of 16 MiB of events | 16,200 | 1,900 |

- The storage class and compression decide the bill. Requests do not.
- With telemetry, the traffic between zones costs more than the coldest storage. A cluster in one zone avoids
  that, but loses its untiered events with the zone.
- Limit a lifecycle rule to the prefix `data/`, and use a class that serves reads at once.

## Journal disk for an outage

Normal streams run at full rate until the journal is 65% full, and stop at 80%; see backpressure.
Without [padding, the recovery reserve and failed nodes](replica-placement.md), the sum of `journal.capacity` over the nodes is therefore:

```
appended bytes per second x seconds of outage x 3 copies x 1.05 / 0.65
```

| Load | One hour without throttling |
| --- | --- |
| 100 MB/s | 1.75 TB, or 580 GB on each of 3 nodes |
| 2 GB/s | 35 TB, or 1.75 TB on each of 20 nodes |

That is for incompressible events; the journal holds JSON telemetry in about a quarter of the space.
Add the usual backlog of about one window for each container. The default of 4 GiB on 3 nodes lasts about 20 s at 100 MB/s. When only
high-priority streams remain, they have a further tenth of the capacity. These sizes are calculated: the largest journal that a run has
filled is 1.5 GiB, and the heap and the checkpoints also grow with the backlog.
