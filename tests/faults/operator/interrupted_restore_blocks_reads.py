#!/usr/bin/env python3
"""After Ctrl-C of `restore FILE --path`, reads from other hosts wait for ever instead of failing.

The reader has its own /dev/shm, as on another host, so it cannot prove that the restore is dead.
--control shares /dev/shm with the restore.
"""
import signal

from operator_harness import Agent, IS_CONTROL, Server, run_scenario
from stopped_command import start_stopped_command

LEASE_SECONDS = 4
CLONE_NEWNS = 0x20000


def check_read(workspace):
    server = Server(workspace, options=["--lease-seconds", str(LEASE_SECONDS)]).start()
    reader = Agent(workspace)
    if not IS_CONTROL:
        reader.run_source(
            f"import ctypes; assert ctypes.CDLL(None).unshare({CLONE_NEWNS}) == 0;"
            "assert os.system('mount -t tmpfs tmpfs /dev/shm') == 0"
        )
    reader.run_source(f"client = rangefs.Client('{server.address}')")
    fill_source = "with client.open('/ledger', 'c+') as file: file.write(0, %r * (6 << 20))"
    backup_path = workspace.get_path("sunday.rangefs")
    reader.run_source(fill_source % b"o")
    server.run_command("backup", backup_path, check=True)
    reader.run_source(fill_source % b"n")
    arguments = ["restore", backup_path, "--path", "/ledger", "--data-dir", server.data_directory]
    restore = start_stopped_command(workspace, arguments, STOP_AT_READ="1")
    restore.send_signal(signal.SIGINT)
    restore.send_signal(signal.SIGCONT)
    restore.wait(10)
    timeout = 4 * LEASE_SECONDS
    status, text = reader.try_source("client.open('/ledger', 'r').read(0, 3)", timeout)
    states = [row["state"] for row in server.call_admin("clients")["clients"]]
    return (
        status == "OSError" and "Errno 5" in text,
        f"the read fails with EIO within {timeout} s",
        f"{status=} {text=}, client {states=}, waits={server.call_admin('waits')['total']}",
    )


run_scenario(check_read)
