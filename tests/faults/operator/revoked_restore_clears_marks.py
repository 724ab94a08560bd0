#!/usr/bin/env python3
"""A restore that has lost its locks erases the mark of a file that another restore is rewriting.

The restore of a tree is suspended, as by Ctrl-Z, for more than a lease. A second restore of one of
its files is interrupted, and the first one is continued. A client then locks that file, and reads
two versions. --control kills the first restore instead of continuing it.
"""
import signal
import time

from operator_harness import Agent, IS_CONTROL, Server, run_scenario
from stopped_command import start_stopped_command

LEASE_SECONDS = 3
FILE_COUNT = 40  # More than the restore's threads, so that it does not begin the last file.
FILE_SIZE = 6 << 20


def check_file(workspace):
    server = Server(workspace, options=["--lease-seconds", str(LEASE_SECONDS)]).start()
    agent = Agent(workspace)
    agent.run_source(f"client = rangefs.Client('{server.address}')")

    def fill_files(byte):
        agent.run_source(
            f"for index in range({FILE_COUNT}):\n"
            "  with client.open(f'/{index}', 'c+') as file:\n"
            f"    file.write(0, {byte} * {FILE_SIZE})",
            timeout=100,
        )

    backup_path = workspace.get_path("sunday.rangefs")
    fill_files(b"o")
    server.run_command("backup", backup_path, check=True)
    fill_files(b"n")

    def start_restore(path):
        arguments = ["restore", backup_path, "--path", path, "--data-dir", server.data_directory]
        return start_stopped_command(workspace, arguments, STOP_AT_READ="1")

    last_path = f"/{FILE_COUNT - 1}"
    tree_restore = start_restore("/")
    time.sleep(LEASE_SECONDS + 2)
    file_restore = start_restore(last_path)
    file_restore.kill()
    file_restore.wait()
    tree_restore.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    tree_restore.wait(60)
    agent.run_source(f"client = rangefs.Client('{server.address}')")
    agent.run_source(f"file = client.open('{last_path}', 'r+')")
    status, value = agent.try_source(f"(file.lock(), file.read(0, {FILE_SIZE})[:: 1 << 20])[1]")
    return (
        "Errno 5" in value if status != "ok" else len(set(value)) == 1,
        "EIO, or one version",
        f"the lock and the first byte of each MiB: {status=} {value=}",
    )


run_scenario(check_file)
