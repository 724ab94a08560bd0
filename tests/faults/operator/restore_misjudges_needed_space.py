#!/usr/bin/env python3
"""A restore of a few blocks in each file fills the disk, and leaves files partly restored.

With --shrink, the restore instead refuses a file that fits once another has been truncated.
--control has enough space.
"""
import re
import sys

from operator_harness import Agent, IS_CONTROL, Server, run_scenario, wait_until

MIB = 1 << 20
AGENT_SOURCE = """
def write_files(contents):
    for index, data in enumerate(contents):
        with client.open(str(index), "w+") as file:
            file.write(0, data)

def get_version(index):
    with client.open(str(index), "r") as file:
        return {old[index]: "old", new[index]: "new"}.get(file.read(0, 32 << 20))
"""


def get_available_bytes(server):
    metrics = server.run_command("admin", "metrics", check=True).stdout
    return int(re.search(r"^rangefs_disk_available_bytes (\d+)", metrics, re.MULTILINE)[1])


def check_restore(workspace):
    server = Server(workspace, data_directory=workspace.mount_tmpfs("disk", "120m") + "/data")
    agent = Agent(workspace)
    agent.run_source(f"client = rangefs.Client('{server.start().address}')\n{AGENT_SOURCE}")
    if "--shrink" in sys.argv:
        agent.run_source("old = [b'o' * (20 << 20), b'o']; new = [b'n', b'n' * (30 << 20)]")
    else:
        agent.run_source("new = [b'n' * (256 << 10)] * 100")
        agent.run_source("old = [b'o' * (120 << 10) + b'n' * (136 << 10)] * 100")
    backup_path = workspace.get_path("old.rangefs")
    agent.run_source("write_files(old)", timeout=100)
    server.run_command("backup", backup_path, check=True)
    agent.run_source("write_files(new)", timeout=100)
    agent.run_source("filler = client.open('filler', 'x+')")
    # A backup waits until the writes are applied, which makes the available space exact.
    while not IS_CONTROL:
        server.run_command("backup", workspace.get_path("unused"), check=True)
        excess_bytes = get_available_bytes(server) - 5 * MIB
        if excess_bytes < MIB:
            break
        agent.run_source(f"filler.write(filler.get_size(), b'f' * {excess_bytes * 3 // 4})", 100)
    wait_until(lambda: get_available_bytes(server) > 2 * MIB, 60)

    status = server.run_command("restore", backup_path, "--path", "/").returncode
    indexes = range(agent.run_source("len(old)"))
    versions = {agent.try_source(f"get_version({index})")[1] for index in indexes}
    if "--shrink" in sys.argv or status == 0:
        return (status, versions) == (0, {"old"}), "every file is restored", (status, versions)
    return versions == {"old", "new"}, "each file is restored or unchanged", versions


run_scenario(check_restore)
