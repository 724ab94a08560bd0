#!/usr/bin/env python3
"""An increment exits with 0 although the full backup of its chain has been deleted.

--control keeps the full backup.
"""
import os

from operator_harness import Agent, IS_CONTROL, Server, run_rangefs, run_scenario


def check_chain(workspace):
    server = Server(workspace).start()
    writer = Agent(workspace)
    writer.run_source(f"file = rangefs.Client('{server.address}').open('/ledger', 'c+')")
    paths = [workspace.get_path(name) for name in ("sunday", "monday", "tuesday")]
    writer.run_source("file.write(0, b'first')")
    server.run_command("backup", paths[0], check=True)
    writer.run_source("file.write(8192, b'second')")
    server.run_command("backup", paths[1], "--base", paths[0], check=True)
    if not IS_CONTROL:
        os.unlink(paths.pop(0))
    writer.run_source("file.write(16384, b'third')")
    status = server.run_command("backup", paths[-1], "--base", paths[-2]).returncode
    is_restored = any(
        run_rangefs("restore", *chain, "--data-dir", workspace.get_path(name)).returncode == 0
        for name, chain in (("from-chain", paths), ("from-last", paths[-1:]))
    )
    return (
        status != 0 or is_restored,
        "the backup fails, or can be restored",
        f"backup status {status}; restored: {is_restored}",
    )


run_scenario(check_chain)
