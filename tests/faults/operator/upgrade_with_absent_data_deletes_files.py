#!/usr/bin/env python3
"""One start during the upgrade from 0.1.0 while `data/` is not mounted destroys all files.

That start marks every block as lost. The next one, with `data/` mounted, deletes the intact files.
--control leaves out the start without `data/`.
"""
import os
import subprocess
import time

from operator_harness import Agent, IS_CONTROL, Server, extract_store, run_scenario, wait_until

MIGRATION_SECONDS = 3


def check_ledger(workspace):
    volume_directory = workspace.get_path("volume")
    data_directory = extract_store("0.1.0", "imported-ledger", workspace.get_path("old"), "store")
    server = Server(workspace, data_directory=data_directory)
    mountpoint = server.data_directory + "/data"
    os.rename(mountpoint, volume_directory)
    os.mkdir(mountpoint)

    if not IS_CONTROL:
        server.start(waits=False)
        wait_until(
            lambda: server.process.poll() is not None or server.call_admin("status"),
            description="the server starts or exits",
        )
        time.sleep(MIGRATION_SECONDS)
        server.stop()

    os.makedirs(mountpoint, exist_ok=True)
    subprocess.run(["mount", "--bind", volume_directory, mountpoint], check=True)
    workspace.mountpoints.append(mountpoint)
    server.start()
    wait_until(lambda: not os.listdir(mountpoint), description="the migration empties data/")
    _, data = Agent(workspace).try_source(
        f"rangefs.Client('{server.address}').open('/ledger', 'r').read(0, 100)"
    )
    return data == b"balance=1000", b"balance=1000", data


os.umask(0)
run_scenario(check_ledger)
