#!/usr/bin/env python3
"""A call by squashed root, which the server refuses, must not affect a user's directory entries.

Linux 6.12 drops an entry whose revalidation fails with EACCES: `getcwd` fails in it, and a mount
on it is detached. Root must still see the private directory itself. With --control root makes no
call.
"""

import os
import subprocess

from harness import IS_CONTROL, Deployment, Worker, get_outcome, is_mounted, run_scenario

CALL_COUNT = 200


def look_up_as_root():
    with Deployment() as deployment:
        mount = deployment.start_mount("first")
        private, path, covered = (mount / f"private{name}" for name in ("", "/2027", "/covered"))
        for directory in (private, path, covered):
            os.mkdir(directory, 0o700)
            os.chown(directory, 1000, 1000)
        os.symlink(path, mount / "link")
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", covered], check=True)
        descriptor = os.open(private, os.O_PATH)
        deployment.kill_server()
        deployment.server_options.remove("--no-root-squash")
        deployment.start_server()
        job, reader = Worker(deployment), Worker(deployment)
        for worker in (job, reader):
            worker.check_code("os.setgid(1000); os.setuid(1000)")
        job.check_code(f"os.chdir({path!r})")
        # The kernel must not use the replies to this owner for root's permission check.
        reader.send_code(f"while True: os.stat({private!r})")
        calls = {
            "stat": lambda: os.stat(path),
            "stat of a link": lambda: os.stat(mount / "link"),
            "stat of a mountpoint": lambda: os.stat(covered),
            "fstatat": lambda: os.stat("2027", dir_fd=descriptor),
            "open with O_PATH": lambda: os.open(path, os.O_PATH),
            "mkdir": lambda: os.mkdir(path),
            "rmdir": lambda: os.rmdir(path),
            "rename": lambda: os.rename(path, f"{private}/2028"),
        }
        expected, actual = {}, {}
        for name, call in () if IS_CONTROL else calls.items():
            outcomes = {get_outcome(call) for _ in range(CALL_COUNT // len(calls))}
            expected[name] = ({"EACCES"}, path)
            actual[name] = (outcomes, job.run_code("os.getcwd()"))
        owner_ids = [os.stat(name).st_uid for name in (private, descriptor)]
        return (
            (expected, [1000, 1000], True, "timeout"),
            (actual, owner_ids, is_mounted(covered), reader.receive_outcome(0)),
        )


run_scenario(look_up_as_root)
