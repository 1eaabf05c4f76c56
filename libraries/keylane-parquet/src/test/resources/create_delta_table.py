"""Writes delta-table.zip for DeltaTableTest with another implementation. Needs deltalake and pyarrow."""

import shutil
import tempfile
from pathlib import Path

import pyarrow as arrow  # type: ignore  # Only the generators need pyarrow.
from deltalake import DeltaTable, write_deltalake  # type: ignore  # Only this generator needs deltalake.

with tempfile.TemporaryDirectory() as directory:
    rows = {"card": ["a", "b", "c", "d"], "amount": [1, 2, 3, 4], "shop": ["x y:1%", "x y:1%", "NULL", None]}
    write_deltalake(directory, arrow.table(rows), partition_by=["shop"])
    DeltaTable(directory).update(updates={"amount": "10"}, predicate="card = 'a'")
    DeltaTable(directory).delete("card = 'b'")
    DeltaTable(directory).create_checkpoint()
    rows = {"card": ["e"], "amount": [5], "shop": ["z"], "fee": [7]}
    write_deltalake(directory, arrow.table(rows), mode="append", schema_mode="merge")
    for version in range(2):
        Path(directory, "_delta_log", f"{version:020}.json").unlink()
    shutil.make_archive(str(Path(__file__).with_name("delta-table")), "zip", directory)
