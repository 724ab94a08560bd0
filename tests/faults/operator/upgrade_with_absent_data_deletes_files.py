#!/usr/bin/env python3
"""One start during the upgrade from 0.1.0 while `data/` is not mounted destroys all files.

That start marks every block as lost. The next one, with `data/` mounted, deletes the intact files.
--control makes the start without `data/` with 0.1.0, which does no harm.
"""
import os
import subprocess
import time

from operator_harness import Agent, IS_CONTROL, Server, run_scenario, wait_until, write_file

MIGRATION_SECONDS = 3


def check_ledger(workspace):
    source_directory, volume_directory = map(workspace.get_path, ("source", "volume"))
    os.mkdir(source_directory)
    write_file(source_directory + "/ledger", b"balance=1000")
    server = Server(workspace, version="0.1.0")
    server.start().stop()
    server.run_command("import", source_directory, check=True)
    mountpoint = server.data_directory + "/data"
    os.rename(mountpoint, volume_directory)
    os.mkdir(mountpoint)

    server.start("0.1.0" if IS_CONTROL else "current", waits=False)
    wait_until(
        lambda: server.process.poll() is not None or server.call_admin("status"),
        description="the server starts or exits",
    )
    time.sleep(MIGRATION_SECONDS)
    server.stop()

    os.makedirs(mountpoint, exist_ok=True)
    subprocess.run(["mount", "--bind", volume_directory, mountpoint], check=True)
    workspace.mountpoints.append(mountpoint)
    server.start("current")
    wait_until(lambda: not os.listdir(mountpoint), description="the migration empties data/")
    _, data = Agent(workspace).try_source(
        f"rangefs.Client('{server.address}').open('/ledger', 'r').read(0, 100)"
    )
    return data == b"balance=1000", b"balance=1000", data


os.umask(0)
run_scenario(check_ledger)
