#!/usr/bin/env python3
"""All members and etcd are rolled back together; an increment must not continue the abandoned
history.

The documented probability is n / 2^38 after n changes, so this normally passes. --control omits the
rollback.
"""
import os
import shutil
import subprocess

from operator_harness import Agent, Group, IS_CONTROL, read_file, run_rangefs, run_scenario

NAMES = ["a", "b", "c", "etcd"]


def stop_group(group):
    for process in [member.process for member in group.members] + [group.etcd]:
        process.kill()
    for process in [member.process for member in group.members] + [group.etcd]:
        process.wait()


def check_increment(workspace):
    group = Group(workspace).start()
    agent = Agent(workspace)

    def write_records(value, indexes):
        agent.run_source(
            f"client = rangefs.Client({group.address.split(',')}); file = client.open('/ledger',"
            f" 'c+')\nfor index in {indexes}: file.write(index * 4096, {value!r} * 4096)\ndata ="
            " file.read(0, 1 << 20); client.close()"
        )
        return agent.run_source("data[::4096]")

    write_records(b"0", [0, 1, 2])
    stop_group(group)
    os.mkdir(workspace.get_path("image"))
    subprocess.run(["cp", "-a", *NAMES, "image"], cwd=workspace.directory, check=True)
    group.start()
    write_records(b"1", [0] * 20)
    full, increment = workspace.get_path("full.rangefs"), workspace.get_path("increment.rangefs")
    group.wait_in_sync().run_command("backup", full, check=True)
    stop_group(group)
    for name in [] if IS_CONTROL else NAMES:
        shutil.rmtree(workspace.get_path(name))
        os.rename(workspace.get_path("image", name), workspace.get_path(name))
    group.start()
    expected = write_records(b"2", [1] + [2] * 500)
    print(
        group.wait_in_sync()
        .run_command("backup", increment, "--base", full, check=True)
        .stderr.strip()
    )
    store = workspace.get_path("restored")
    if run_rangefs("restore", increment, "--data-dir", store).returncode != 0:
        run_rangefs("restore", increment, full, "--data-dir", store, check=True)
    run_rangefs("export", workspace.get_path("tree"), "--data-dir", store, check=True)
    actual = read_file(workspace.get_path("tree", "ledger"))[::4096]
    return actual == expected, expected, actual


run_scenario(check_increment)
