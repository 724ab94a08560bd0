#!/usr/bin/env python3
"""All members and etcd are rolled back together; an increment must not continue the abandoned
history.

Positions collide with probability n / 2^38 after n changes. --control omits the rollback. With
--same-positions a shim forces the collision.
With --returning-replica it does too, and one member returns with the abandoned history. It must
stay out, and have the new history once it is emptied.
With --shifted the two histories start one position apart.
"""
import os
import shutil
import subprocess
import sys

from common.programs import check_member_export
from operator_harness import (
    Agent,
    Group,
    IS_CONTROL,
    read_file,
    run_rangefs,
    run_scenario,
    wait_until,
)

NAMES = ["a", "b", "c", "etcd"]
CONFLICT_TEXT = "may have acknowledged writes that the primary lacks"


def stop_group(group):
    """Ends etcd first, so that no standby starts another epoch when the primary exits."""
    for process in [group.etcd] + [member.process for member in group.members]:
        process.kill()
        process.wait()


def check_increment(workspace):
    has_returning_replica = "--returning-replica" in sys.argv
    group = Group(workspace, "current").start()
    agent = Agent(workspace)
    if "--same-positions" in sys.argv or has_returning_replica:
        library_path = workspace.get_path("constant_entropy.so")
        source_path = os.path.join(os.path.dirname(__file__), "constant_entropy.c")
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        os.environ["LD_PRELOAD"] = library_path

    def write_records(value, indexes):
        agent.run_source(
            f"client = rangefs.Client({group.address.split(',')}); file = client.open('/ledger',"
            f" 'c+')\nfor index in {indexes}: file.write(index * 4096, {value!r} * 4096)\ndata ="
            " file.read(0, 1 << 20); client.close()",
            timeout=200,  # 500 synced writes took over 30 s on a saturated disk.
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
        os.rename(workspace.get_path(name), workspace.get_path("abandoned-" + name))
        os.rename(workspace.get_path("image", name), workspace.get_path(name))
    if "--shifted" in sys.argv:
        os.environ["SHIFTS_ENTROPY"] = "1"
    group.start()
    expected = write_records(b"2", [1] + [2] * 500)
    if has_returning_replica:
        standby = next(iter(set(group.members) - {group.wait_in_sync()}))
        standby.stop()
        wait_until(lambda: not group.find_primary(3), 60, "the standby's absence is noticed")
        if not IS_CONTROL:
            shutil.rmtree(standby.data_directory)
            os.rename(workspace.get_path("abandoned-" + standby.name), standby.data_directory)
        standby.start(waits=False)
        if not IS_CONTROL:
            wait_until(
                lambda: CONFLICT_TEXT in standby.read_log() or group.find_primary(3),
                60,
                "the standby joins or reports a log conflict",
            )
            if CONFLICT_TEXT not in standby.read_log():
                return False, "the standby stays out", "it is in sync"
            standby.stop()
            shutil.rmtree(standby.data_directory)
            standby.start(waits=False)
        group.wait_in_sync()
        standby.stop()
        check_member_export(standby.run_command("export", workspace.get_path("tree")))
        actual = read_file(workspace.get_path("tree", "ledger"))[::4096]
        return actual == expected, expected, actual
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
