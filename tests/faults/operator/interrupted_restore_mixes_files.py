#!/usr/bin/env python3
"""After an interrupted restore of a tree, clients read restored files beside unrestored ones.

The files outnumber the restore's threads. --control does not interrupt the restore.
With --serve-with-release, 0.4.0, which does not know the table of the marks, must refuse the
directory, also if only the log has them.
"""
import signal
import sys

from operator_harness import Agent, HarnessError, IS_CONTROL, Server, run_scenario
from stopped_command import start_stopped_command

FILE_COUNT = 200


def is_refused_by_release(server):
    """Kills the server. The current version serves again if 0.4.0 refuses the directory."""
    server.stop(signal.SIGKILL)
    try:
        server.start("0.4.0")
        return False
    except HarnessError:
        if "the store has format version 6" not in server.read_log():
            raise
    server.start("current")
    return True


def check_tree(workspace):
    options = ["--lease-seconds", "5"]
    data_directory = workspace.mount_tmpfs("disk", "600m") + "/data"
    server = Server(workspace, options=options, data_directory=data_directory).start()
    agent = Agent(workspace)

    def fill_files(byte):
        agent.run_source(
            f"with rangefs.Client('{server.address}') as client:\n"
            f"  for index in range({FILE_COUNT}):\n"
            "    with client.open(f'/{index}', 'c+') as file:\n"
            f"      file.write(0, {byte} * (6 << 20 if index == 40 else 1))",
            timeout=100,
        )

    def read_files():
        """Returns the first byte of each MiB, or the error message, of each file."""
        agent.run_source(f"client = rangefs.Client('{server.address}')")
        source = "client.open('/%d', 'r').read(0, 6 << 20)[:: 1 << 20]"
        return [agent.try_source(source % index, 100)[1] for index in range(FILE_COUNT)]

    backup_path = workspace.get_path("old.rangefs")
    fill_files(b"o")
    server.run_command("backup", backup_path, check=True)
    fill_files(b"n")
    arguments = ["restore", backup_path, "--path", "/", "--data-dir", server.data_directory]
    restore = start_stopped_command(workspace, arguments, STOP_AT_READ="1")
    restore.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
    restore.wait(60)
    if "--serve-with-release" in sys.argv and not is_refused_by_release(server):
        return False, "0.4.0 refuses the store", "it serves"
    readable = [data for data in read_files() if "Input/output error" not in str(data)]
    if len(set(b"".join(readable))) > 1:
        return False, "one version, or EIO", set(readable)
    if not IS_CONTROL:
        server.run_command("admin", "accept-partial-restore", "/4", check=True)
        count = sum(isinstance(data, bytes) for data in read_files())
        if count != 1:
            return False, "only the accepted file is readable", f"{count} are"
        server.run_command("admin", "accept-partial-restore", "/", check=True)
    errors = [data for data in read_files() if not isinstance(data, bytes)]
    return not errors, "accepted files are readable", errors


run_scenario(check_tree)
