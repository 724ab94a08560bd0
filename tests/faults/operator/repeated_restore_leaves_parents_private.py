#!/usr/bin/env python3
"""A repeated `restore --path` exits with 0 but leaves the re-created parent directories root:0700.

The first restore is interrupted with SIGKILL. --control does not interrupt it.
"""
import os
import signal
import subprocess

from operator_harness import (
    HarnessError,
    IS_CONTROL,
    Server,
    run_scenario,
    wait_until,
    write_file,
)
from stopped_command import start_stopped_command


def check_parents(workspace):
    source = workspace.get_path("source")
    os.makedirs(source + "/clients/acme")
    write_file(source + "/clients/acme/2026.ledger", os.urandom(1 << 20) * 4)
    for name in ("", "/clients", "/clients/acme", "/clients/acme/2026.ledger"):
        os.chown(source + name, 1017, 500)
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source, check=True)
    server.start()
    backup = workspace.get_path("sunday.rangefs")
    server.run_command("backup", backup, check=True)
    mountpoint = workspace.start_mount(server.address)
    as_owner = {
        "user": 1017,
        "group": 500,
        "extra_groups": [],
        "capture_output": True,
        "text": True,
        "timeout": 30,
    }
    subprocess.run(["rm", "-r", mountpoint + "/clients/acme"], check=True, **as_owner)

    arguments = ["restore", backup, "--path", "/clients/acme/2026.ledger"]
    first = start_stopped_command(
        workspace, [*arguments, "--data-dir", server.data_directory], STOP_AT_READ="1"
    )
    first.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
    if (first.wait(60) == 0) != IS_CONTROL:
        raise HarnessError(f"the first restore exited with {first.returncode}")
    repeated = wait_until(
        lambda: (result := server.run_command(*arguments)).returncode == 0 and result,
        100,
        "the repeated restore succeeds",
    )
    print("repeated restore: status 0:", repeated.stderr.strip())
    status = os.stat(mountpoint + "/clients/acme")
    read = subprocess.run(
        ["cmp", mountpoint + "/clients/acme/2026.ledger", source + "/clients/acme/2026.ledger"],
        **as_owner,
    )
    actual = (
        f"/clients/acme is {status.st_uid}:{status.st_gid} mode {status.st_mode & 0o7777:o}; its"
        " owner's read:"
        f" {'ok' if read.returncode == 0 else read.stderr.strip().rpartition(': ')[2]}"
    )
    expected = "/clients/acme is 1017:500 mode 755; its owner's read: ok"
    return actual == expected, expected, actual


os.umask(0o022)
run_scenario(check_parents)
