#!/usr/bin/env python3
"""A chmod between a search check and its LOOKUP must not affect a user's directory entries.

Linux 6.12 drops an entry whose revalidation fails with EACCES: `getcwd` fails in it, and a mount
on it is detached. So the call whose check has passed must succeed, as on a local disk, and the
next one must be denied. With --control the chmod follows the call.
"""

import os
import subprocess

from harness import IS_CONTROL, Deployment, Worker, run_scenario
from reply_proxy import ReplyProxy

OWNER_ID = 1000
ANONYMOUS_ID = 65534
# The parent's mode before and after the chmod, and whether the entry is a directory.
CASES = {
    "group": (0o750, 0o700, True),
    "closed-to-owner": (0o750, 0o000, True),
    "covered-file": (0o755, 0o700, False),
    "covered-file-closed-to-owner": (0o755, 0o000, False),
}


def list_mountpoints():
    with open("/proc/self/mountinfo") as table:
        return [line.split()[4] for line in table]


def change_mode_during_search():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        mount, other = deployment.start_mount("first", proxy.port), deployment.start_mount("other")
        for name, (mode, _, is_directory) in CASES.items():
            os.mkdir(other / name, mode)
            os.chown(other / name, OWNER_ID, ANONYMOUS_ID)
            (os.mkdir if is_directory else os.mknod)(other / f"{name}/entry")
        covered = {mount / f"{name}/entry" for name in CASES if name.startswith("covered-file")}
        for path in covered:
            subprocess.run(["mount", "--bind", __file__, path], check=True)
        deployment.kill_server()
        deployment.server_options.remove("--no-root-squash")
        deployment.start_server()
        root, job, owner = Worker(deployment), Worker(deployment), Worker(deployment)
        for worker in (job, owner):
            worker.check_code(f"os.setgid({OWNER_ID}); os.setuid({OWNER_ID})")
        expected, actual = {}, {}
        for name, (_, new_mode, is_directory) in CASES.items():
            path = mount / f"{name}/entry"
            working_directory = path if is_directory else mount / name
            job.check_code(f"os.chdir({working_directory!r})")
            call = f"os.close(os.open({path!r}, os.O_PATH))"
            change = f"os.chmod({other / name!r}, {new_mode})"
            proxy.withhold_call(b"entry", lambda: root.send_code(call))
            if not IS_CONTROL:
                owner.check_code(change)
            proxy.deliver_call()
            outcome = root.receive_outcome()
            owner.check_code(change)
            expected[name] = (working_directory, "success", "EACCES")
            actual[name] = (job.run_code("os.getcwd()"), outcome, root.run_code(call))
        return (expected, covered), (actual, covered.intersection(list_mountpoints()))


run_scenario(change_mode_during_search)
