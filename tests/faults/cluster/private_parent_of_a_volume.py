#!/usr/bin/env python3
"""A volume's group follows the owner and the mode of the directory above the volume.

With --immediate another user must be refused as soon as the chmod has returned, which it is not
while etcd is paused. With --control that user connects to the root group.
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
    addresses = cluster.groups["main" if IS_CONTROL else "east"].get_addresses().split(",")

    def is_refused():
        source = f"rangefs.Client({addresses}).open('/private/east/ledger', 'r').read(0, 1)"
        return other.try_source(source) != "b'a'"

    if not is_refused():
        return False, "refused", "served below a directory that was always private"
    owner.run_source(f"os.chmod('{mount_point}/private', 0o755)")
    wait_until(lambda: not is_refused())
    if "--immediate" in sys.argv:
        cluster.etcd.send_signal(signal.SIGSTOP)
    owner.run_source(f"os.chmod('{mount_point}/private', 0o700)")
    actual = is_refused() if "--immediate" in sys.argv else wait_until(is_refused)
    owner.run_source(f"os.listdir('{mount_point}/private/east')")
    owner.run_source(f"os.statvfs('{mount_point}/private/east')")
    return actual, "refused", "refused" if actual else "served"


run_scenario(check_access, ["main", "east"])
