#!/usr/bin/env python3
"""Of two backups with one process ID, as in two containers, one can save the other's stream.

A backup of an old snapshot and one of the current state start while the server is paused for
0.4 s. The second, which is repeated if it fails at once, exits with 0 and holds the snapshot.
--control runs them in one PID namespace.
"""
import glob
import signal
import time

from operator_harness import (
    Agent,
    IS_CONTROL,
    Server,
    get_program,
    read_file,
    run_scenario,
    wait_until,
)

MAX_ATTEMPT_COUNT = 30


def check_backups(workspace):
    server = Server(workspace).start()
    writer = Agent(workspace)
    writer.run_source(f"file = rangefs.Client('{server.address}').open('/ledger', 'c+')")
    writer.run_source("file.write(0, b'record of january', stable=True)")
    server.run_command("admin", "create-snapshot", "january", check=True)
    writer.run_source("file.write(0, b'record of october', stable=True)")
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]

    def start_backup(name, *options):
        command = [*prefix, get_program(), "backup", workspace.get_path(name), *options]
        return workspace.start_process([*command, "--data-dir", server.data_directory], name)

    expected = "a backup of the current state that exits with 0 has the current record"
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        server.process.send_signal(signal.SIGSTOP)
        backups = [start_backup("archive", "--snapshot", "january")]
        wait_until(lambda: glob.glob(server.data_directory + "/backup-*"), description="a socket")
        backups.append(start_backup("nightly"))
        time.sleep(0.2)
        if backups[1].poll() is not None:
            backups[1] = start_backup("nightly")
        time.sleep(0.2)
        server.process.send_signal(signal.SIGCONT)
        statuses = [backup.wait(30) for backup in backups]
        contents = read_file(workspace.get_path("nightly")) if statuses[1] == 0 else None
        if contents and b"record of october" not in contents:
            has_snapshot = b"record of january" in contents
            return False, expected, f"{attempt=} {statuses=} {has_snapshot=}"
    return True, expected, f"no wrong backup in {MAX_ATTEMPT_COUNT} attempts"


run_scenario(check_backups)
