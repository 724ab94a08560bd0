#!/usr/bin/env python3
"""Outside the mount's PID namespace, the exit of a child must not end its parent's fence.

With --control the parent has no child.
"""

import fcntl
import os
import re

from harness import (
    IS_CONTROL,
    Deployment,
    get_outcome,
    read_file,
    run_scenario,
    set_lock,
    wait_until,
    write_file,
)


def write_after_revocation():
    with Deployment() as deployment:
        first = deployment.start_mount(
            "first", prefix=("unshare", "--pid", "--fork", "--kill-child")
        )
        guard = os.open(first / "guard", os.O_RDWR | os.O_CREAT)
        set_lock(guard, fcntl.F_WRLCK)
        client_id = re.search(r"\b[0-9a-f]{16}\b", deployment.run_admin("clients").stdout).group()
        deployment.run_admin("revoke", client_id).check_returncode()
        wait_until(
            lambda: get_outcome(lambda: write_file(first / "probe", b"")) == "EIO", 60, "the fence"
        )
        second = deployment.start_mount("second")
        write_file(second / "ledger", b"current")
        if not IS_CONTROL:
            os.waitpid(os.fork() or os._exit(0), 0)
        get_outcome(lambda: write_file(first / "ledger", b"revoked"))
        return b"current", read_file(second / "ledger")


run_scenario(write_after_revocation)
