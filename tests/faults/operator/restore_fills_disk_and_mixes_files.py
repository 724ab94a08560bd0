#!/usr/bin/env python3
"""A live restore that fills the disk leaves many files truncated, mixed and impossible to lock.

The operator creates a snapshot first, as docs/backup.md advises, so each restored block needs
space. The restore of that snapshot is then refused too. --control has enough space.
"""
from operator_harness import Agent, IS_CONTROL, Server, run_scenario

FILE_COUNT = 12
CHECK_SOURCE = """
def describe_file(path):
    with client.open(path) as file:
        contents = file.read(0, 5 << 20)[:: 1 << 20].decode()
        try:
            file.lock().release()
        except OSError as error:
            return f"{contents} errno={error.errno}"
        return contents
"""


def check_restore(workspace):
    disk = workspace.mount_tmpfs("disk", "500m" if IS_CONTROL else "190m")
    server = Server(workspace, data_directory=disk + "/data").start()
    agent = Agent(workspace)
    agent.run_source(f"client = rangefs.Client('{server.address}')\n{CHECK_SOURCE}")

    def write_files(expression):
        for index in range(FILE_COUNT):
            agent.run_source(f"with client.open('{index}', 'c+') as f: f.write(0, {expression})")

    write_files("b'o' * (4 << 20)")
    server.run_command("admin", "create-snapshot", "old", check=True)
    write_files("b'n' * (5 << 20)")
    server.run_command("admin", "create-snapshot", "undo", check=True)
    statuses = [
        server.run_command("restore", "--snapshot", name, "--path", "/").returncode
        for name in ("old", "undo")
    ]
    files = [agent.run_source(f"describe_file('{index}')") for index in range(FILE_COUNT)]
    return (
        set(files) <= {"oooo", "nnnnn"},
        "each file is 'oooo' or 'nnnnn' (one letter for each MiB), and can be locked",
        f"{statuses=} {files=}",
    )


run_scenario(check_restore)
