#!/usr/bin/env python3
"""A program that saves one file of 800 KiB again and again, with O_TRUNC on a mount, fills the disk
for everyone.

No snapshot exists. Afterwards another file of 200 MiB is deleted, and its space does not return
either. --control overwrites the file without O_TRUNC.
"""

import errno
import os
import subprocess
import time

from store_harness import IS_CONTROL, MIB, PROGRAM, Server, run_scenario, poll_until

FILE_SIZE = 800 << 10


def run(workspace):
    server = Server(workspace, workspace.mount_tmpfs(2000) + "/data").start()
    mount_point = workspace.path + "/mount"
    os.mkdir(mount_point)
    mount = subprocess.Popen(
        [PROGRAM, "mount", f"127.0.0.1:{server.port}", mount_point], stdout=subprocess.DEVNULL
    )
    workspace.stack.callback(mount.wait, 20)
    workspace.stack.callback(mount.terminate)
    assert poll_until(lambda: os.path.ismount(mount_point), 10)
    client = server.connect()
    client.create_file("report")
    client.write_data(client.create_file("archive"), 0, b"a" * (200 * MIB))
    print(f"space_avail is {client.get_available_bytes() // MIB} MiB")
    start_time, save_count, result = time.monotonic(), 0, "no error"
    try:
        while save_count < 5000 and time.monotonic() < start_time + 50:
            with open(mount_point + "/report", "r+b" if IS_CONTROL else "wb") as file:
                file.write(b"r" * FILE_SIZE)
            save_count += 1
    except OSError as error:
        result = errno.errorcode[error.errno]

    def get_used_mib():
        return server.get_metrics()["pool_used_bytes"] / MIB

    summary = (
        f"{result} after {save_count} saves in {time.monotonic() - start_time:.0f} s, with"
        f" {get_used_mib():.0f} MiB used"
    )
    client.remove_name("archive")
    poll_until(lambda: get_used_mib() < 50, 60, 1)
    return (
        result == "no error" and get_used_mib() < 50,
        "no error while the files hold 201 MiB, and about 1 MiB used after the deletion",
        f"{summary}; {get_used_mib():.0f} MiB used after the deletion and up to 60 idle seconds",
    )


run_scenario(run)
