"""Writes the files of ParquetFormatTest with another implementation. Needs pyarrow."""

from datetime import date, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as arrow  # type: ignore  # Only this generator needs pyarrow.
from pyarrow import parquet

table = arrow.table(
    {
        "card_id": ["é", None, "c"],
        "unused": [1.5, 2.5, 3.5],
        "amount": [Decimal("12.50"), Decimal("-0.01"), Decimal("0.00")],
        "time": arrow.array([1_500_000, -1_000, 0], arrow.timestamp("us", "UTC")),
        "day": [date(2026, 1, 2), None, None],
        "count": arrow.array([4_000_000_000, 1, 2], arrow.uint32()),
        "tags": [["a", None], [], None],
        "limits": arrow.array([[("day", 5)], [], None], arrow.map_(arrow.string(), arrow.int64())),
    }
)
for codec in ("snappy", "zstd", "gzip"):
    path = Path(__file__).with_name(f"{codec}.parquet")
    uses_int96 = codec == "gzip"
    parquet.write_table(table, path, row_group_size=2, compression=codec, use_deprecated_int96_timestamps=uses_int96)

DIGEST = b"0cc175b9c0f1b6a8"
TIME = datetime(2024, 3, 1, 10, 1)
UTC_TIMESTAMP = arrow.timestamp("ms", "UTC")
DEVICE = arrow.struct([("token", arrow.binary()), ("created_at", UTC_TIMESTAMP), ("unused", arrow.binary())])
nested = arrow.table(
    {
        "digests": [[DIGEST]],
        "device": arrow.array([{"token": DIGEST, "created_at": TIME, "unused": b"\xff"}], DEVICE),
        "by_digest": arrow.array([[(DIGEST, DIGEST)]], arrow.map_(arrow.binary(), arrow.binary())),
        "by_time": arrow.array([[(TIME, [TIME])]], arrow.map_(UTC_TIMESTAMP, arrow.list_(UTC_TIMESTAMP))),
        "digest": [DIGEST],
        "text": [DIGEST.decode()],
        "local_time": [TIME],
        "quantity": [5.0],
        "score": arrow.array([1.25], arrow.float32()).cast(arrow.float16()),
    }
)
parquet.write_table(nested, Path(__file__).with_name("nested.parquet"), data_page_version="2.0", store_schema=False)
parquet.write_table(nested.select(["quantity"]), Path(__file__).with_name("brotli.parquet"), compression="brotli")
