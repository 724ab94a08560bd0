#!/usr/bin/env python3
"""After a failover, a standby's backup does not wait for a client that may resend unstable writes.

--control takes the backup on the primary.
"""
import signal

from operator_harness import (
    Agent,
    Group,
    IS_CONTROL,
    get_program,
    read_file,
    run_scenario,
    wait_until,
)


def check_backup(workspace):
    group = Group(workspace).start()
    failed = group.wait_in_sync()
    failed.run_command("admin", "create-snapshot", "earlier", check=True)
    writer = Agent(workspace)
    writer.run_source(
        f"file = rangefs.Client({group.address.split(',')}).open('/ledger', 'c+');"
        "lock = file.lock(); file.write(0, b'unstable record', stable=False)"
    )
    writer.process.send_signal(signal.SIGSTOP)
    failed.stop(signal.SIGKILL)
    primary = wait_until(lambda: group.find_primary(2), 60)
    # The backup must then show an instant after the failover.
    primary.run_command("admin", "delete-snapshot", "earlier", check=True)
    (standby,) = set(group.members) - {failed, primary}
    data_directory = (primary if IS_CONTROL else standby).data_directory
    backup = workspace.start_process(
        [get_program(), "backup", workspace.get_path("full"), "--data-dir", data_directory],
        "backup.log",
    )
    wait_until(
        lambda: backup.poll() is not None or "may resend" in workspace.read_log("backup.log"), 60
    )
    early_status = backup.poll()
    writer.process.send_signal(signal.SIGCONT)
    status = backup.wait(120)
    actual = (early_status, status, b"unstable record" in read_file(workspace.get_path("full")))
    return actual == (None, 0, True), "the backup waits for the writer, and has its write", actual


run_scenario(check_backup)
