#!/usr/bin/env python3
"""A backup that starts on a standby during a failover does not wait for resent unstable writes.

The primary loses its streams to the standbys, acknowledges an unstable write, and is paused. The
writer is paused for 3 s. The backups of both standbys start before one of them has taken over.
--control starts them after the takeover.
"""
import signal
import subprocess
import time

from operator_harness import (
    Agent,
    Group,
    IS_CONTROL,
    get_program,
    read_file,
    run_scenario,
    wait_until,
)

RECORD = b"unstable record"


def drop_packets(port):
    rules = f"tcp dport {port} drop; tcp sport {port} drop;"
    chain = f"chain input {{ type filter hook input priority 0; {rules} }};"
    table = f"table inet partition {{ {chain} }}\n"
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)


def check_backups(workspace):
    group = Group(workspace).start()
    failed = group.wait_in_sync()
    standbys = [member for member in group.members if member is not failed]
    writer = Agent(workspace)
    writer.run_source(
        f"file = rangefs.Client({group.address.split(',')}).open('/ledger', 'c+');"
        "lock = file.lock(); file.write(0, b'stable record', stable=True)"
    )
    drop_packets(3050 + group.members.index(failed))
    writer.run_source(f"file.write(4096, {RECORD}, stable=False)")
    writer.pause_process()
    failed.process.send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        wait_until(lambda: any(member.check_serving() for member in standbys), 60)
    backups = {
        member.name: workspace.start_process(
            [get_program(), "backup", workspace.get_path(member.name + ".rangefs")]
            + ["--data-dir", member.data_directory],
            f"backup-{member.name}.log",
        )
        for member in standbys
    }
    time.sleep(3)
    writer.resume_process()
    writer.run_source("file.commit(); lock.release()")
    statuses = {name: process.wait(100) for name, process in backups.items()}
    incomplete_names = [
        name
        for name, status in statuses.items()
        if status == 0 and RECORD not in read_file(workspace.get_path(name + ".rangefs"))
    ]
    return (
        not incomplete_names,
        "each backup fails, or has the write that returned before its start",
        f"{statuses=}, backups without the write: {incomplete_names}",
    )


run_scenario(check_backups)
