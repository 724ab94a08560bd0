#!/usr/bin/env python3
"""mkdir gets EEXIST for a directory that is not durable, and a crash then removes the directory.

The caller has made it its working directory, which stays unusable although nobody removed it.
With --control the directory is durable before the crash.
"""

import pathlib
import subprocess

import harness


def check_directory(environment, is_control):
    shim_path = f"{environment.directory}/shim.so"
    source_path = pathlib.Path(__file__).with_name("stall_write.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    stall_path = pathlib.Path(environment.directory, "stall")
    environment.start_server(environment={"LD_PRELOAD": shim_path, "STALL_PATH": str(stall_path)})
    creator = environment.start_client("creator")
    mount_point, _ = environment.start_mount("mount")
    job = environment.start_agent()
    job.run_source(f"path = {mount_point + '/month-end'!r}")
    stall_path.touch()
    creator.send_source("client.make_directory('month-end')")
    job.send_source(
        "while not os.path.exists(path): time.sleep(0.01)\n"
        "os.makedirs(path, exist_ok=True); os.chdir(path)"
    )
    # A server that delays these replies until the directory is durable is correct.
    entry_reply = job.receive_reply(5)
    if is_control:
        stall_path.unlink()
        creation_reply = creator.receive_reply(10)
    environment.stop_server()
    environment.start_server()
    if not is_control:
        creation_reply = creator.receive_reply(10)
    for reply in (creation_reply, entry_reply or job.receive_reply(10)):
        if not reply or reply["error"]:
            raise harness.HarnessError(f"mkdir or chdir failed: reply={reply}")
    error = job.try_command("open('report', 'w').close()")["error"]
    return (
        error is None,
        "a file can be created in the working directory, which nobody removed",
        f"creation: {error or 'succeeded'}",
    )


harness.run_scenario(check_directory)
