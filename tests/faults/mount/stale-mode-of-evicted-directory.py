#!/usr/bin/env python3
"""A directory's new mode must be visible once another mount's chmod has returned.

The kernel evicts the directory while the first mount is stopped, so the LOOKUP of a job can
overtake the FORGET. That job has idle priority on a busy core, so it creates the inode from the
reply only after the chmod. With --control the job's core is idle.
"""

import os
import signal
import subprocess
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario

ROUND_COUNT = 8


def change_mode_during_lookup():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        cpus = sorted(os.sched_getaffinity(0))
        job, *competitors = (Worker(deployment) for _ in range(1 if IS_CONTROL else 3))
        for worker in (job, *competitors):
            worker.check_code(f"os.sched_setaffinity(0, [{cpus[os.getpid() % len(cpus)]}])")
        for competitor in competitors:
            competitor.send_code("while True: pass")
        for index in range(ROUND_COUNT):
            os.mkdir(second / str(index), 0o755)
        modes = []
        for index in range(ROUND_COUNT):
            path = first / str(index)
            os.stat(path)
            first.process.send_signal(signal.SIGSTOP)
            remount = ["mount", "-c", "-i", "--options-mode", "ignore", "-o", "remount", first.path]
            subprocess.run(remount, check=True)
            job.send_code(f"directory = os.open({path!r}, os.O_PATH)")
            time.sleep(0.03)
            os.sched_setscheduler(job.process.pid, os.SCHED_IDLE, os.sched_param(0))
            first.process.send_signal(signal.SIGCONT)
            time.sleep(0.002)
            os.chmod(second / str(index), 0o711)
            os.sched_setscheduler(job.process.pid, os.SCHED_OTHER, os.sched_param(0))
            job.receive_outcome()
            modes.append(job.run_code("oct(os.fstat(directory).st_mode & 0o777)"))
        return ["0o711"] * ROUND_COUNT, modes


run_scenario(change_mode_during_lookup)
