#!/usr/bin/env python3
"""Four tasks with a heap of 1 GiB read four Parquet files, each one row group of a million rows of 300 bytes (FS3).

pyarrow and pandas write row groups of that row count by default. The job must finish, or fail with a message that names the file.
--control has the same rows in row groups of 50,000. The files take 1.2 GB.
"""

import struct

from harness import IS_CONTROL, get_error_line, read_output, run_scenario

FILE_COUNT = 4
FILE_ROW_COUNT = 1_000_000
GROUP_ROW_COUNT = 50_000 if IS_CONTROL else FILE_ROW_COUNT
PAGE_ROW_COUNT = 2500
NOTE = struct.pack("<i", 288) + b"n" * 288

# Type ids of Thrift's compact protocol, and Parquet's physical types.
I32, I64, BINARY, LIST, STRUCT = 5, 6, 8, 9, 12
INT64_TYPE, BYTE_ARRAY_TYPE = 2, 6


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_value(type_id, value):
    """A struct is a dictionary of (type_id, value) by field id, and a list is (element_type_id, elements)."""
    if type_id in (I32, I64):
        return encode_varint(value << 1)
    if type_id == BINARY:
        return encode_varint(len(value)) + value
    if type_id == LIST:
        return bytes([0xF0 | value[0]]) + encode_varint(len(value[1])) + b"".join(encode_value(value[0], element) for element in value[1])
    return b"".join(bytes([field[0]]) + encode_varint(field_id << 1) + encode_value(*field) for field_id, field in value.items()) + b"\0"


def write_column(file, name, physical_type, first_id):
    """Writes an uncompressed column chunk in the PLAIN encoding, and returns its metadata."""
    start = file.tell()
    for page_id in range(first_id, first_id + GROUP_ROW_COUNT, PAGE_ROW_COUNT):
        page = NOTE * PAGE_ROW_COUNT if name == b"note" else struct.pack(f"<{PAGE_ROW_COUNT}q", *range(page_id, page_id + PAGE_ROW_COUNT))
        data_header = {1: (I32, PAGE_ROW_COUNT), 2: (I32, 0), 3: (I32, 3), 4: (I32, 3)}
        file.write(encode_value(STRUCT, {1: (I32, 0), 2: (I32, len(page)), 3: (I32, len(page)), 5: (STRUCT, data_header)}) + page)
    size = file.tell() - start
    return {
        2: (I64, start),
        3: (
            STRUCT,
            {
                1: (I32, physical_type),
                2: (LIST, (I32, [0])),
                3: (LIST, (BINARY, [name])),
                4: (I32, 0),
                5: (I64, GROUP_ROW_COUNT),
                6: (I64, size),
                7: (I64, size),
                9: (I64, start),
            },
        ),
    }


def write_parquet_file(path, first_id):
    with open(path, "wb") as file:
        file.write(b"PAR1")
        row_groups = []
        for group_id in range(first_id, first_id + FILE_ROW_COUNT, GROUP_ROW_COUNT):
            start = file.tell()
            columns = [write_column(file, b"id", INT64_TYPE, group_id), write_column(file, b"note", BYTE_ARRAY_TYPE, group_id)]
            row_groups.append({1: (LIST, (STRUCT, columns)), 2: (I64, file.tell() - start), 3: (I64, GROUP_ROW_COUNT)})
        schema = [
            {4: (BINARY, b"schema"), 5: (I32, 2)},
            {1: (I32, INT64_TYPE), 3: (I32, 0), 4: (BINARY, b"id")},
            {1: (I32, BYTE_ARRAY_TYPE), 3: (I32, 0), 4: (BINARY, b"note"), 6: (I32, 0)},
        ]
        footer = encode_value(STRUCT, {1: (I32, 1), 2: (LIST, (STRUCT, schema)), 3: (I64, FILE_ROW_COUNT), 4: (LIST, (STRUCT, row_groups))})
        file.write(footer + struct.pack("<i", len(footer)) + b"PAR1")


def check_heap(workspace):
    workspace.compile_job("TableJob", uses_parquet=True)
    (workspace.directory / "input").mkdir()
    for index in range(FILE_COUNT):
        write_parquet_file(workspace.directory / f"input/part-{index}.parquet", index * FILE_ROW_COUNT)
    exit_code, output = workspace.run_job("parquet", "input", "Note", "output", "--sample", "--independent-files", task_count=FILE_COUNT)
    sample_ids = sorted(row["id"] for row in read_output(workspace.directory / "output/rows"))
    if exit_code == 0 and sample_ids == list(range(0, FILE_COUNT * FILE_ROW_COUNT, 100_000)):
        return [], "the job read all rows"
    if exit_code == 1 and ".parquet" in output and "row group" in output and not IS_CONTROL:
        return [], "the job was refused: " + get_error_line(output)
    return [f"the run ended with exit_code={exit_code} after {len(sample_ids)} of 40 sampled rows: {get_error_line(output)}"], ""


run_scenario(check_heap)
