#!/usr/bin/env python3
"""A bad sector in the primary's data file of 0.1.0 gives EIO, although the standby has the block.

The primary's migration never ends either. --control has no bad sector.
"""

import os
import pathlib
import sys
import types
from unittest import mock

from group_harness import IS_CONTROL, call_with_timeout, poll_until, run_scenario

sys.path.append(str(pathlib.Path(__file__).parents[1] / "store"))
from store_harness import BLOCK_SIZE, MIB, DiskFaults  # noqa: E402

LEDGER_DATA = os.urandom(4 * MIB)


def run_test(group):
    group.write_config("ab")
    group.start_etcd()
    group.start_members("ab", os.environ["RANGEFS_0_1_0"] + "/build/rangefs")
    group.wait_for_primary()
    with group.connect_client() as client:
        with client.open("ledger", "x+") as file:
            file.write(0, LEDGER_DATA)
        # More than the log holds, so that only the data file has the ledger.
        with client.open("padding", "x+") as file:
            for _ in range(2 * group.log_size_mib):
                file.write(0, bytes(MIB))
    group.wait_for_primary()
    group.kill_processes("ab")

    data_directory = group.directory / "a/data"
    [path] = [path for path in data_directory.iterdir() if path.stat().st_size == len(LEDGER_DATA)]
    faults = DiskFaults(types.SimpleNamespace(path=group.directory))
    if not IS_CONTROL:
        faults.set_rule(0, faults.READ, f"/a/data/{path.name}", offset=3 * MIB, length=BLOCK_SIZE)
    with mock.patch.dict(os.environ, faults.environment):
        group.start_members("ab")
    group.move_primary("a")
    is_migrated = poll_until(lambda: not data_directory.exists(), 100)
    file = group.connect_client().open("ledger", "r")
    data = call_with_timeout(lambda: file.read(0, len(LEDGER_DATA)), 60)
    return (
        is_migrated and data == LEDGER_DATA,
        "the migration ends, and the ledger is intact",
        f"is_migrated={is_migrated}, ledger={'intact' if data == LEDGER_DATA else repr(data)[:80]}",
    )


run_scenario(run_test, timeout=300)
