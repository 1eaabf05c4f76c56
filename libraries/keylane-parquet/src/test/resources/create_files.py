"""Writes the files of ParquetFormatTest with another implementation. Needs pyarrow."""

from datetime import date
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
