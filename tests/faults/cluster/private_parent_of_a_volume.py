#!/usr/bin/env python3
"""A volume's group follows the owner and the mode of the directory above the volume.

Another user must be refused as soon as a chmod has returned. With --etcd-outage etcd is paused, and
with --group-outage the volume's group, so the chmod must fail and leave the mode, and succeed once
the outage is over. With --failover the group has a new primary right after the chmod. With
--control that user connects to the root group.
"""

import signal
import sys

from cluster_harness import IS_CONTROL, run_scenario, wait_until


def check_access(cluster):
    mount_point, _ = cluster.start_mount("mount", "-o", "allow_other")
    owner, other = cluster.start_agent("owner"), cluster.start_agent("other")
    owner.run_source("os.setgid(1234); os.setuid(1234)")
    other.run_source("os.setgid(1235); os.setuid(1235)")
    owner.run_source(f"os.mkdir('{mount_point}/private', 0o700)")
    cluster.add_volume("/private/east", "east")
    owner.run_source(f"open('{mount_point}/private/east/ledger', 'wb', 0).write(b'a')")
    east = cluster.groups["east"]
    addresses = cluster.groups["main" if IS_CONTROL else "east"].get_addresses().split(",")

    def is_refused():
        source = f"rangefs.Client({addresses}).open('/private/east/ledger', 'r').read(0, 1)"
        outcome = other.try_source(source)
        assert outcome == "b'a'" or "NFS4ERR_ACCESS" in outcome or "denied" in outcome, outcome
        return outcome != "b'a'"

    if not is_refused():
        return False, "refused", "served below a directory that was always private"
    owner.run_source(f"os.chmod('{mount_point}/private', 0o755)")
    wait_until(lambda: not is_refused())
    chmod = f"os.chmod('{mount_point}/private', 0o700)"
    paused = [cluster.etcd] if "--etcd-outage" in sys.argv else []
    if "--group-outage" in sys.argv:
        paused = [member.process for member in east.members]
    if paused:
        for process in paused:
            process.send_signal(signal.SIGSTOP)
        outcome = owner.try_source(chmod, 60)
        mode = owner.run_source(f"oct(os.stat('{mount_point}/private').st_mode & 0o777)")
        for process in paused:
            process.send_signal(signal.SIGCONT)
        if "Input/output error" not in outcome or "0o755" not in mode:
            return False, "EIO, and mode 0o755", f"{outcome}, and mode {mode}"
        east.wait_for_primary()
    owner.run_source(chmod)
    if "--failover" in sys.argv:
        east.wait_for_primary().stop_server()
    actual = is_refused()
    owner.run_source(f"os.listdir('{mount_point}/private/east')")
    owner.run_source(f"os.statvfs('{mount_point}/private/east')")
    return actual, "refused", "refused" if actual else "served"


run_scenario(check_access, ["main", "east"])
