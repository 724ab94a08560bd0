#!/usr/bin/env python3
"""One bad sector at the boundary of the two copies of a rows frame prevents any restore.

Inverts each aligned sector near a frame boundary in turn. --control skips those in both copies.
--small uses 5 files instead of 12,000.
"""
import os
import shutil
import struct
import sys

from operator_harness import IS_CONTROL, Server, read_file, run_rangefs, run_scenario, write_file

SECTOR_SIZE = 512 if "--small" in sys.argv else 4096
ROWS_KIND = 2
PREFIX_COPY_DISTANCE = 4096 + 32


def list_frames(backup):
    """Returns (offset, kind, last_file_id) of each frame."""
    frames, offset = [], backup.index(b"\n") + 1
    while offset < len(backup):
        kind, size, last_file_id = struct.unpack_from(">IIQ", backup, offset)
        frames.append((offset, kind, last_file_id))
        offset += 32 + size + (PREFIX_COPY_DISTANCE if len(frames) > 2 else 0)
    return frames


def check_restores(workspace):
    source = workspace.get_path("source")
    os.mkdir(source)
    for index in range(5 if "--small" in sys.argv else 12000):
        write_file(f"{source}/ledger-{index}", b"balance %d" % index)
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source, check=True)
    path = workspace.get_path("backup")
    server.run_command("backup", path, check=True)
    backup = read_file(path)
    frames = list_frames(backup)
    print(f"size={len(backup)} frames={frames}")
    sectors = {
        (offset + distance) // SECTOR_SIZE
        for offset, _, _ in frames
        for distance in (0, 31, PREFIX_COPY_DISTANCE, PREFIX_COPY_DISTANCE + 31)
    }
    if IS_CONTROL:
        sectors -= {
            second[0] // SECTOR_SIZE
            for first, second in zip(frames, frames[1:])
            if first[1:] == second[1:] and first[1] == ROWS_KIND
        }
    failures = []
    for sector in sorted(sectors):
        start, end = sector * SECTOR_SIZE, (sector + 1) * SECTOR_SIZE
        inverted = bytes(byte ^ 0xFF for byte in backup[start:end])
        write_file(path, backup[:start] + inverted + backup[end:])
        restored = workspace.get_path("restored")
        result = run_rangefs("restore", path, "--data-dir", restored)
        checked = run_rangefs("check", "--skip-data", "--data-dir", restored)
        if "files and directories" not in checked.stderr:
            failures.append(start)
            print(f"offset={start}: {result.stderr[-200:]}")
        shutil.rmtree(restored, ignore_errors=True)
    return (
        not failures,
        f"after one bad sector of {SECTOR_SIZE} bytes, the restore gives a usable store",
        f"no store after damage at offsets {failures}; {len(sectors)} sectors tried",
    )


run_scenario(check_restores)
