#!/usr/bin/env python3
"""A call that waits for the root group is then decided by an old mode of a volume's parent.

Another client changes the mode of /clients from 0755 to 0777, and the root group then pauses for
1.5 s. Meanwhile a user on the mount creates a file there, and another one opens a file of the
volume. With --restrict the mode changes from 0777 to 0711, and the user calls access(W_OK). With
--acl /clients gets a default ACL, which the user reads. With --control no group pauses.
"""

import signal
import struct
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario

ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", tag, 7, -1) for tag in (1, 4, 32))
ACL_NAME = "system.posix_acl_default"
# The initial mode, the change, the user's call and its expected result.
VARIANTS = {
    "": (0o755, "os.chmod(path, 0o777)", "open(path + '/new', 'x').close()", "None"),
    "--restrict": (0o777, "os.chmod(path, 0o711)", "os.access(path, os.W_OK)", "False"),
    "--acl": (
        0o755,
        f"os.setxattr(path, {ACL_NAME!r}, {ACL!r})",
        f"os.getxattr(path, {ACL_NAME!r}) == {ACL!r}",
        "True",
    ),
}


def check_permissions(cluster):
    mode, change, call_source, expected = VARIANTS["".join(VARIANTS.keys() & sys.argv)]
    cluster.add_volume("/clients/east", "east")
    with cluster.connect_client() as client:
        client.open("/clients/east/ledger", "x+", permissions=0o666).close()
    mount_point, _ = cluster.start_mount("mount")
    owner_mount_point, _ = cluster.start_mount("owner-mount")
    owner, clerk, user = map(cluster.start_agent, ["owner", "clerk", "user"])
    owner.run_source(f"path = '{owner_mount_point}/clients'; os.chmod(path, {mode})")
    for agent in clerk, user:
        agent.run_source(f"path = '{mount_point}/clients'; os.setuid(1001)")
    open_source = "open(path + '/east/ledger').close()"
    clerk.run_source(open_source)
    owner.run_source(change)

    def signal_root_group(signal_number):
        for member in [] if IS_CONTROL else cluster.root.members:
            member.process.send_signal(signal_number)

    signal_root_group(signal.SIGSTOP)
    call = user.start_source(call_source)
    time.sleep(1)
    clerk_call = clerk.start_source(open_source)
    clerk_call.wait_for_result(0.5)
    signal_root_group(signal.SIGCONT)
    actual = call.wait_for_result(30)
    return actual == expected, expected, actual


run_scenario(check_permissions, ["main", "east"], ["--no-root-squash"])
