#!/usr/bin/env python3
"""A bad sector in the primary's data file of 0.1.0 gives EIO, although the standbys have the block.

The primary's migration never ends either. --control has no bad sector.
"""

import os
import pathlib
import sys
import types
from unittest import mock

from group_harness import (
    IS_CONTROL,
    call_with_timeout,
    make_fixture_ledger,
    poll_until,
    run_scenario,
)

sys.path.append(str(pathlib.Path(__file__).parents[1] / "store"))
from store_harness import BLOCK_SIZE, MIB, DiskFaults  # noqa: E402

LEDGER_DATA = make_fixture_ledger()


def run_test(group):
    group.load_fixture("0.1.0")
    data_directory = group.directory / "a/data"
    [path] = [path for path in data_directory.iterdir() if path.stat().st_size == len(LEDGER_DATA)]
    faults = DiskFaults(types.SimpleNamespace(path=group.directory))
    if not IS_CONTROL:
        faults.set_rule(0, faults.READ, f"/a/data/{path.name}", offset=3 * MIB, length=BLOCK_SIZE)
    with mock.patch.dict(os.environ, faults.environment):
        group.start_members("abc")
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
