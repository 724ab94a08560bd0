#!/usr/bin/env python3
"""A volume's group must not serve a new volume before it knows the modes of its parents.

The root group is paused, so it cannot publish that /private is private. With --control it runs.
"""

import signal

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario, wait_until


def check_access(cluster):
    owner, other = cluster.start_agent("owner"), cluster.start_agent("other")
    mount_point, _ = cluster.start_mount("mount", "-o", "allow_other")
    owner.run_source(f"os.setgid(1234); os.setuid(1234); os.mkdir('{mount_point}/private', 0o700)")
    other.run_source("os.setgid(1235); os.setuid(1235)")
    paused = [] if IS_CONTROL else [member.process for member in cluster.root.members]
    for process in paused:
        process.send_signal(signal.SIGSTOP)
    addition = BackgroundCall(lambda: cluster.add_volume("/private/east", "east"))

    def has_root_directory():
        status = cluster.run_cluster_command("status").stdout
        return "linking" in status or "active" in status

    wait_until(has_root_directory)
    if IS_CONTROL:
        addition.wait_for_result(60)
    addresses = cluster.groups["east"].get_addresses().split(",")
    creation = other.start_source(f"rangefs.Client({addresses}).open('/private/east/new', 'x+')")
    creation.wait_for_result(2)
    for process in paused:
        process.send_signal(signal.SIGCONT)
    addition.wait_for_result(60)
    outcome = str(creation.wait_for_result(60))
    return "NFS4ERR_ACCESS" in outcome or "denied" in outcome, "refused", outcome


run_scenario(check_access, ["main", "east"])
