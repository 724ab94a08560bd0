#!/usr/bin/env python3
"""`admin accept-partial-restore` does not find a file by its third link.

It must also be refused while the restore runs, and no longer.

--control names the first link.
"""
import os

from operator_harness import Agent, IS_CONTROL, Server, run_scenario, wait_until, write_file
from stopped_command import start_stopped_command


def check_command(workspace):
    source_directory = workspace.get_path("source")
    os.mkdir(source_directory)
    write_file(source_directory + "/a", b"o" * (6 << 20))
    os.chmod(source_directory + "/a", 0o666)
    for name in "bc":
        os.link(source_directory + "/a", f"{source_directory}/{name}")
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source_directory, check=True)
    backup_path = workspace.get_path("old.rangefs")
    server.start().run_command("backup", backup_path, check=True)
    Agent(workspace).run_source(
        f"with rangefs.Client('{server.address}') as client:"
        " client.open('/a').write(0, b'n' * (6 << 20))"
    )
    arguments = ["restore", backup_path, "--path", "/a", "--data-dir", server.data_directory]
    restore = start_stopped_command(workspace, arguments, STOP_AT_READ="1")
    command = ["admin", "accept-partial-restore", "/a" if IS_CONTROL else "/c"]
    result = server.run_command(*command)
    if "is running" not in result.stderr:
        return False, "a refusal while the restore runs", result
    restore.kill()
    # A running restore's lease would outlast this timeout.
    result = wait_until(
        lambda: "is running" not in (result := server.run_command(*command)).stderr and result,
        30,
        "the server notices the end of the restore",
    )
    return result.returncode == 0, "status 0", f"status {result.returncode}: {result.stderr}"


run_scenario(check_command)
