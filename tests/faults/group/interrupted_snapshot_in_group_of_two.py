#!/usr/bin/env python3
"""The standby of a pair is killed during a snapshot. Its files are unchanged, and it catches up.

b returns with an image from before the ledger was overwritten. With --small-disk, b has no space
for both versions: it must keep its copy, say so, and catch up once its disk has grown. --control
leaves the interruption out.
"""

import os
import subprocess
import sys

from group_harness import IS_CONTROL, poll_until, run_scenario, wait_until

LEDGER_SIZE_MIB = 96
HAS_SMALL_DISK = "--small-disk" in sys.argv


def write_ledger(group):
    data = os.urandom(LEDGER_SIZE_MIB << 20)
    with group.connect_client(connect_timeout=60) as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, data)
    return data


def export_ledger(group, directory_name):
    group.run_command("b", "export", group.directory / directory_name)
    path = group.directory / directory_name / "ledger"
    return path.read_bytes() if path.exists() else None


def run_test(group):
    group.start_group("ab")
    previous_data = write_ledger(group)
    group.stop_members("b")
    group.copy_data("b", "image-b")
    group.start_members("b")
    current_data = write_ledger(group)
    group.stop_members("b")
    group.delete_data("b")
    if HAS_SMALL_DISK:
        group.mount_tmpfs("b", 300)
    paths = [group.directory / "image-b", group.directory / "b"]
    subprocess.run(["cp", "-aT", "--sparse=always", *paths], check=True, timeout=60)
    if not IS_CONTROL and not HAS_SMALL_DISK:
        group.drop_packets("a", "b", "meta length > 1500 quota over 48 mbytes")
        group.start_members("b")
        wait_until(
            lambda: any(member["catch_up"] for member in group.get_status("b").get("members", [])),
            "the start of the snapshot",
        )
        group.kill_processes("b")
        group.restore_network()
        if export_ledger(group, "previous") != previous_data:
            return False, "b has the ledger of its image", "it has another or none"
    if not IS_CONTROL and HAS_SMALL_DISK:
        group.start_members("b")
        wait_until(lambda: "no space" in group.read_log("b"), "b's report")
        group.kill_processes("b")
        if export_ledger(group, "previous") != previous_data:
            return False, "b has the ledger of its image", "it has another or none"
    if HAS_SMALL_DISK:
        subprocess.run(["mount", "-o", "remount,size=2g", paths[1]], check=True, timeout=20)
    log_size = len(group.read_log("b"))
    group.start_members("b")

    def has_caught_up():
        # a may still hold the lease of b's previous process.
        return "installed a snapshot" in group.read_log("b")[log_size:] and group.find_primary("ab")

    expected = "b catches up, and has the current ledger"
    if not poll_until(has_caught_up, 90):
        return False, expected, group.describe_member("b")
    group.stop_members("b")
    group.check_command("b", "check")
    is_current = export_ledger(group, "current") == current_data
    has_lacked_space = "no space to keep its previous store" in group.read_log("b")
    return is_current, expected, f"{is_current=}, {has_lacked_space=}"


run_scenario(run_test, 300)
