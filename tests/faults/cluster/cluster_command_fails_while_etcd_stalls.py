#!/usr/bin/env python3
"""`cluster status` and `cluster add-volume` fail if etcd stalls for 3 s, as on a busy host.

With --control etcd does not stall.
"""

import signal
import time

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario

STALL_SECONDS = 3


def check_commands(cluster):
    cluster.add_volume("/first", "main")
    if not IS_CONTROL:
        cluster.etcd.send_signal(signal.SIGSTOP)
    status = BackgroundCall(lambda: cluster.run_cluster_command("status"))
    addition = BackgroundCall(
        lambda: cluster.run_cluster_command("add-volume", "/second", "--group=main")
    )
    time.sleep(STALL_SECONDS)
    cluster.etcd.send_signal(signal.SIGCONT)
    status, addition = status.wait_for_result(80), addition.wait_for_result(80)
    return (
        "/first" in status.stdout and addition.returncode == 0,
        "both commands wait for etcd",
        f"status: {status.stderr or 'printed'}; add-volume: {addition.stderr or 'succeeded'}",
    )


run_scenario(check_commands, ["main"])
