#!/usr/bin/env python3
"""A mount started with --daemon and a closed standard input must survive a restart.

With --control its standard input is /dev/null.
"""

import os
import subprocess

from harness import IS_CONTROL, PROGRAM, Deployment, Mount, Worker, run_scenario


def restart_server_under_daemon():
    with Deployment("--lease-seconds", "5") as deployment:
        daemon = Mount(os.path.join(deployment.directory, "daemon"), None, deployment.port)
        os.mkdir(daemon.path)
        deployment.mounts.append(daemon)
        subprocess.run(
            [PROGRAM, "mount", f"127.0.0.1:{deployment.port}", daemon.path, "--daemon"],
            stdin=subprocess.DEVNULL,
            preexec_fn=None if IS_CONTROL else lambda: os.close(0),
            check=True,
        )
        other = deployment.start_mount("other")
        holder, competitor = Worker(deployment), Worker(deployment)
        holder.check_code(f"ledger = os.open({daemon / 'ledger'!r}, os.O_RDWR | os.O_CREAT)")
        holder.check_code("set_lock(ledger, fcntl.F_WRLCK)")
        deployment.kill_server()
        deployment.start_server()
        holder.send_code("os.pwrite(ledger, b'x', 0); os.fsync(ledger)")
        lock_outcome = competitor.run_code(
            f"set_lock(os.open({other / 'ledger'!r}, os.O_RDWR), fcntl.F_WRLCK)", timeout=12
        )
        return (
            "holder's write: success; conflicting lock: timeout",
            f"holder's write: {holder.receive_outcome(8)}; conflicting lock: {lock_outcome}",
        )


run_scenario(restart_server_under_daemon)
