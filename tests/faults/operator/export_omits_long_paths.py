#!/usr/bin/env python3
"""`export` cannot write the files whose paths exceed PATH_MAX. --control uses a short path."""
import os

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file

NAMES = ["d" * 255] * (3 if IS_CONTROL else 40)


def check_export(workspace):
    server = Server(workspace).start()
    mountpoint = workspace.start_mount(server.address)
    os.chdir(mountpoint)
    for name in NAMES:
        os.mkdir(name)
        os.chdir(name)
    write_file("ledger", b"record")
    os.link("ledger", "link")
    os.symlink("link", "symlink")
    os.chdir("/")
    workspace.stop_mount(mountpoint)
    server.stop()
    output_directory = workspace.mount_tmpfs("output", "8m")
    result = server.run_command("export", output_directory)
    if result.returncode != 0:
        return False, "status 0", result.stderr[-200:]
    for name in [output_directory, *NAMES]:
        os.chdir(name)
    actual = (read_file("symlink"), os.stat("ledger").st_nlink)
    return actual == (b"record", 2), "b'record', with 2 links", actual


run_scenario(check_export)
