#!/usr/bin/env python3
"""After a whole restore the server grants a lock that a cut-off client still holds within its
lease.

The holder reaches the server through 127.0.0.2, and those packets are dropped for a few seconds.
--control restarts the server on its own directory instead of a restored one.
With --serve-with-release, 0.4.0 serves first and restores the backup.
"""
import shutil
import subprocess
import sys

from operator_harness import Agent, IS_CONTROL, Server, run_scenario


def check_exclusion(workspace):
    version = "0.4.0" if "--serve-with-release" in sys.argv else "current"
    server = Server(workspace, version=version, options=["--listen", "127.0.0.2:2049"]).start()
    holder, competitor = Agent(workspace), Agent(workspace)
    holder.run_source(
        "client = rangefs.Client('127.0.0.2:2049'); file = client.open('/ledger', 'c+');"
        "lock = file.lock(0, 4096); file.write(0, b'old'); file.read(0, 3)"
    )
    backup = workspace.get_path("sunday.rangefs")
    server.run_command("backup", backup, check=True)
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=(
            "table inet partition { chain input { type filter hook input priority 0; "
            "ip daddr 127.0.0.2 drop; ip saddr 127.0.0.2 drop; }; }\n"
        ),
    )
    server.stop()
    if not IS_CONTROL:
        shutil.rmtree(server.data_directory)
        server.run_command("restore", backup, check=True)
    server.start("current")
    status, _ = competitor.try_source(
        f"client = rangefs.Client('{server.address}');"
        "file = client.open('/ledger', 'r+', timeout=3);"
        "lock = file.lock(0, 4096, timeout=3); file.write(0, b'new')"
    )
    relock_status, _ = holder.try_source(
        "lock.release(); lock = file.lock(0, 4096, timeout=1)", timeout=5
    )
    if status == "ok":
        print(
            "the holder's lease_remaining and read:",
            holder.try_source("file.lease_remaining, file.read(0, 3)", 5),
        )
    return (
        status != "ok" or relock_status != "ok",
        "at most one client gets the exclusive lock",
        (
            f"the competitor's lock: {status}; the holder's next lock of the same bytes:"
            f" {relock_status}"
        ),
    )


run_scenario(check_exclusion)
