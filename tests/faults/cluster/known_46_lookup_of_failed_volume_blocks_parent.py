#!/usr/bin/env python3
"""A call that waits for group west, which is down, blocks other names on the mount.

The first lookup of /west blocks mkdir in "/". With --rename, a rename between directories of west
blocks one in east. With --control no call waits for west. With --mkdir the first lookup is that of
a mkdir below /west, and with --existing that of a mkdir of /west.
The waiting call must succeed when west returns.
"""

import signal
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario


def check_other_name(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    mount_point, _ = cluster.start_mount("mount")
    blocked, program = cluster.start_agent("blocked"), cluster.start_agent("program")
    if "--rename" in sys.argv:
        for agent, name in ((program, "east"), (blocked, "west")):
            agent.run_source(
                f"os.chdir('{mount_point}/{name}'); os.makedirs('a/entry'); os.mkdir('b')"
            )
        blocked.run_source(
            "for _ in range(100): os.stat('a/entry'); os.stat('b'); time.sleep(0.01)"
        )
        blocked_source = source = "os.rename('a/entry', 'b/entry') or 'done'"
    else:
        blocked_source = f"os.stat('{mount_point}/west') and 'done'"
        if "--mkdir" in sys.argv:
            blocked_source = f"os.mkdir('{mount_point}/west/reports') or 'done'"
        source = f"os.mkdir('{mount_point}/reports') or 'done'"
        if "--existing" in sys.argv:
            blocked_source = f"os.makedirs('{mount_point}/west', exist_ok=True) or 'done'"
    for member in cluster.groups["west"].members:
        member.process.send_signal(signal.SIGSTOP)
    call = blocked.start_source("'done'" if IS_CONTROL else blocked_source)
    time.sleep(1)
    actual = program.try_source(source, 10)
    for member in cluster.groups["west"].members:
        member.process.send_signal(signal.SIGCONT)
    if actual == "'done'":
        actual = call.wait_for_result(60)
    return actual == "'done'", "'done' within 10 s", actual


run_scenario(check_other_name, ["main", "east", "west"])
