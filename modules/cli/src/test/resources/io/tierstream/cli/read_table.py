"""Reads Iceberg tables for IcebergTableContract, with pyiceberg or Spark.

Arguments: ENGINE S3_ENDPOINT ACCESS_KEY SECRET_KEY. Each input line is the URL of a REST catalog and a stream name, or the
URL of a metadata file. For Spark, a third word starts another streaming read.
Each output line is a JSON object with the snapshot's summary and a text for each row.
"""

import json
import os
import sys
import zlib
from collections.abc import Callable
from typing import Any

ENGINE, S3_ENDPOINT, ACCESS_KEY, SECRET_KEY = sys.argv[1:]
S3_PROPERTIES = {
    "s3.endpoint": S3_ENDPOINT,
    "s3.region": "us-east-1",
    "client.region": "us-east-1",
    "s3.path-style-access": "true",
    "s3.access-key-id": ACCESS_KEY,
    "s3.secret-access-key": SECRET_KEY,
}
Snapshot = tuple[dict[str, str], list[dict[str, Any]]]


def read_with_pyiceberg(url: str, stream_name: str = "") -> Snapshot:
    from pyiceberg.catalog.rest import RestCatalog
    from pyiceberg.table import StaticTable

    if stream_name:
        table = RestCatalog("tierstream", uri=url, **S3_PROPERTIES).load_table(("streams", stream_name))
    else:
        table = StaticTable.from_metadata(url, S3_PROPERTIES)
    rows = table.scan().to_arrow()
    for name in ("append_time", "event_time"):
        rows = rows.set_column(rows.schema.get_field_index(name), name, rows[name].cast("int64"))
    return table.current_snapshot().summary.additional_properties, rows.to_pylist()


def create_spark_reader() -> Callable[..., Snapshot]:
    from pyspark.errors import StreamingQueryException
    from pyspark.sql import SparkSession

    spark = (
        SparkSession.builder.master("local[6]")
        .config("spark.jars", os.environ["TIERSTREAM_SPARK_JARS"])
        .config("spark.ui.enabled", "false")
        .config("spark.ui.showConsoleProgress", "false")
        .getOrCreate()
    )
    catalog_names: list[str] = []
    positions_by_checkpoint: dict[str, list[str]] = {}

    def read_increments(table: str, checkpoint_name: str) -> dict[str, str]:
        """Continues a streaming read from its checkpoint, and returns the positions that it has delivered so far, or its error."""
        positions = positions_by_checkpoint.setdefault(checkpoint_name, [])
        query = (
            spark.readStream.table(table)
            .selectExpr("concat(segment_id, ':', event_offset) AS position")
            .writeStream.foreachBatch(lambda batch, _: positions.extend(row.position for row in batch.collect()))
            .option("checkpointLocation", os.path.abspath(f"checkpoint-{checkpoint_name}"))
            .start()
        )
        try:
            query.processAllAvailable()
            return {"streamed-positions": " ".join(positions)}
        except StreamingQueryException as error:
            return {"streaming-error": str(error)}
        finally:
            query.stop()

    def read_with_spark(url: str, stream_name: str = "", checkpoint_suffix: str = "") -> Snapshot:
        # A new catalog caches the table once, so that both queries see one snapshot.
        catalog = f"catalog{len(catalog_names)}"
        catalog_names.append(catalog)
        properties = {"io-impl": "org.apache.iceberg.aws.s3.S3FileIO", "cache.expiration-interval-ms": "-1", **S3_PROPERTIES}
        if stream_name:
            properties |= {"type": "rest", "uri": url}
        else:
            properties |= {"type": "jdbc", "uri": f"jdbc:derby:memory:{catalog};create=true", "warehouse": "unused"}
        spark.conf.set(f"spark.sql.catalog.{catalog}", "org.apache.iceberg.spark.SparkCatalog")
        for name, value in properties.items():
            spark.conf.set(f"spark.sql.catalog.{catalog}.{name}", value)
        table = f"{catalog}.streams.{stream_name or 'registered'}"
        if not stream_name:
            spark.sql(f"CALL {catalog}.system.register_table('streams.registered', '{url}')")
        rows = spark.sql(
            "SELECT * EXCEPT (append_time, event_time), unix_micros(append_time) AS append_time,"
            f" unix_micros(event_time) AS event_time FROM {table}"
        ).collect()
        summary = spark.sql(f"SELECT summary FROM {table}.snapshots JOIN {table}.refs USING (snapshot_id)").collect()[0].summary
        increments = read_increments(table, (stream_name or "registered") + checkpoint_suffix)
        return {**summary, **increments}, [row.asDict(recursive=True) for row in rows]

    return read_with_spark


def compute_checksum(content: bytes | None) -> int:
    return -1 if content is None else zlib.crc32(content)


def format_row(row: dict[str, Any]) -> str:
    fields = [row["segment_id"], row["event_offset"], row["append_time"], row["event_time"]]
    fields += [compute_checksum(row["key"]), compute_checksum(row["value"])]
    fields += [f"{row['decode_status']['number']}:{row['number']}"]
    fields += [f"{header['name']}={compute_checksum(header['value'])}" for header in row["headers"] or []]
    return " ".join(map(str, fields))


def count_later_rows(rows: list[dict[str, Any]]) -> int:
    """Counts the rows with the column `later`, which repeats `number`, and checks that it is null in the others."""
    count = 0
    for row in rows:
        status = row["decode_status"].get("later")
        expected = (None, None) if status is None else (row["decode_status"]["number"], row["number"])
        if (status, row.get("later")) != expected:
            raise ValueError(f"row={row} has a wrong column 'later'")
        count += status is not None
    return count


def main() -> None:
    read_snapshot = create_spark_reader() if ENGINE == "spark" else read_with_pyiceberg
    for line in sys.stdin:
        summary, rows = read_snapshot(*line.split())
        result = {"summary": summary, "rows": [format_row(row) for row in rows], "later_count": count_later_rows(rows)}
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
