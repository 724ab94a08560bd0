#!/usr/bin/env python3
"""`admin revoke --pid` must end a flock that an exited thread of the process took.

With --control the main thread takes the flock.
"""

from harness import IS_CONTROL, Deployment, Worker, run_scenario


def revoke_process():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        job = Worker(deployment)
        job.check_code(
            f"guard = os.open({first / 'job.lock'!r}, os.O_RDWR | os.O_CREAT); import threading\n"
            "thread = threading.Thread(target=fcntl.flock, args=(guard, fcntl.LOCK_EX))\n"
            + ("thread.run()" if IS_CONTROL else "thread.start(); thread.join()")
        )
        deployment.run_admin("recall", "/job.lock")
        print(f"process ID {job.process.pid}", deployment.run_admin("locks").stdout, sep="\n")
        result = deployment.run_admin(
            "revoke", deployment.find_client_id(first), "--pid", str(job.process.pid)
        )
        code = f"fcntl.flock(os.open({second / 'job.lock'!r}, os.O_RDWR), fcntl.LOCK_EX)"
        outcome = Worker(deployment).run_code(code)
        actual = f"exit status {result.returncode}, next lock: {outcome}"
        return "exit status 0, next lock: success", actual


run_scenario(revoke_process)
