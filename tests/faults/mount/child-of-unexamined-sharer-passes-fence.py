#!/usr/bin/env python3
"""A new child of a process that has just closed a duplicate of a lost lock's descriptor is fenced.

That close starts a scan of /proc, which many idle processes delay. The child
closes its own copy. With --control it keeps it.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, wait_until, write_file

FUNCTIONS = f"""
def run_child(function):
    child_id = os.fork()
    if child_id == 0:
        get_outcome(function)
        os._exit(0)
    os.waitpid(child_id, 0)

def write_ledger():
    if not {IS_CONTROL}:
        get_outcome(lambda: os.close(guard))
    write_file("ledger", b"revoked")
"""
IDLE_PROCESS_COUNT = 200


def write_after_revocation():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        guard = os.open(first / "guard", os.O_RDWR | os.O_CREAT)
        for _ in range(IDLE_PROCESS_COUNT):
            deployment.start_process(["sleep", "100"])
        sharer = Worker(deployment, pass_fds=[guard])
        os.close(guard)
        sharer.check_code(f"guard = {guard}; os.chdir({first.path!r})" + FUNCTIONS)
        sharer.check_code("run_child(lambda: fcntl.flock(guard, fcntl.LOCK_EX))")
        deployment.run_admin("revoke", deployment.find_client_id(first)).check_returncode()
        wait_until(lambda: sharer.run_code("write_file('probe', b'')") == "EIO", 60, "the fence")
        write_file(second / "ledger", b"current")
        for _ in range(20):
            sharer.check_code(
                "get_outcome(lambda: os.close(os.dup(guard))); run_child(write_ledger)"
            )
        return b"current", read_file(second / "ledger")


run_scenario(write_after_revocation)
