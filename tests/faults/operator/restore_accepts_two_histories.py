#!/usr/bin/env python3
"""`restore` accepts backups of two histories together, and loses the changes of one.

A copy is restored from Sunday's backup and is backed up. The original server, which has not
restarted since Sunday, then backs up a later write.
  (default)        The original's clock is one hour slow.
  --correct-clock  No clock is wrong, and the copy's backup is the last one.
  --release-base   Sunday's backup is of 0.4.0, and the original is upgraded afterwards.
  --one-history    No copy. The clock was one hour fast on Sunday, and the restore must succeed.
With --control no clock is wrong, and the original's backup is the last one.
"""
import os
import subprocess
import sys
from pathlib import Path

from operator_harness import IS_CONTROL, Server, read_file, run_rangefs, run_scenario, write_file


def make_environment(workspace, shift_seconds):
    if IS_CONTROL or "--correct-clock" in sys.argv:
        return None
    library = workspace.get_path("shifted_clock.so")
    source = Path(__file__).with_name("shifted_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return dict(os.environ, LD_PRELOAD=library, CLOCK_SHIFT_SECONDS=str(shift_seconds))


def write_ledger(workspace, server, data):
    # 0.4.0 leaves its device number on the directory. If another test's mount has reused that
    # number, a later mount there is fenced.
    mountpoint = workspace.start_mount(server.address, f"mnt-{server.version}", server.version)
    write_file(mountpoint + "/ledger", data)
    workspace.stop_mount(mountpoint)


def check_restore(workspace):
    sunday, monday, copied = map(workspace.get_path, ("sunday", "monday", "copied"))
    has_one_history = "--one-history" in sys.argv
    has_release_base = "--release-base" in sys.argv
    environment = make_environment(workspace, 3600 if has_one_history else -3600)
    server = Server(workspace, version="0.4.0" if has_release_base else "current")
    server.start(env=environment)
    write_ledger(workspace, server, b"sunday")
    server.run_command("backup", sunday, check=True)
    if has_one_history or has_release_base:
        server.stop()
        server.start("current", env=None if has_one_history else environment)

    def back_up_copy():
        copy = Server(workspace, "copy", 2050)
        copy.run_command("restore", sunday, check=True)
        copy.start().run_command("backup", copied, check=True)
        copy.stop()

    is_copy_last = "--correct-clock" in sys.argv and not IS_CONTROL
    if not has_one_history and not is_copy_last:
        back_up_copy()
    write_ledger(workspace, server, b"monday")
    server.run_command("backup", monday, check=True)
    if is_copy_last:
        back_up_copy()
    paths = [sunday, monday] + ([] if has_one_history else [copied])
    checked = run_rangefs("check", "--backup", *paths)
    restored = Server(workspace, "restored", 2051)
    result = restored.run_command("restore", *paths)
    print(result.stderr)
    data = None
    if result.returncode == 0:
        restored.run_command("export", workspace.get_path("output"), check=True)
        data = read_file(workspace.get_path("output", "ledger"))
    return (
        data == b"monday" or (data is None and not has_one_history),
        "ledger=b'monday'" + ("" if has_one_history else ", or a refusal"),
        f"check status {checked.returncode}; restore status {result.returncode}; ledger={data}",
    )


run_scenario(check_restore)
