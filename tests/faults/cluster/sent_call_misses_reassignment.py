#!/usr/bin/env python3
"""A lookup that was in flight when its group was destroyed does not follow its volume.

Group east has /ledgers and /other. Its machines stop answering, a client sends a lookup, and the
group is destroyed. /ledgers is reassigned to west. The lookup waits for as long as /other is not
reassigned. With --control the client starts the lookup once it has lost its connection.
"""

import signal
import time

from cluster_harness import IS_CONTROL, run_scenario, wait_until

MAP_KEY = "/rangefs/namespaces/main"


def check_lookup(cluster):
    for path in "/ledgers", "/other":
        cluster.add_volume(path, "east")
    program = cluster.start_agent("program")
    program.run_source("client = rangefs.Client(addresses)")
    for path in "/ledgers", "/other":
        program.run_source(f"client.open('{path}/old', 'x+').close()")
    if IS_CONTROL:
        cluster.groups["east"].stop_members()
        time.sleep(1)
    else:
        for member in cluster.groups["east"].members:
            member.process.send_signal(signal.SIGSTOP)
    call = program.start_source("client.list_directory('/ledgers')")
    time.sleep(0.5)
    cluster.groups["east"].stop_members()
    cluster.run_etcdctl("del", MAP_KEY)
    wait_until(lambda: b"/ledgers" in cluster.run_etcdctl("get", MAP_KEY))
    cluster.add_volume("/ledgers", "west", "--reassign", "--former-group-stopped")
    result = str(call.wait_for_result(45))  # A client asks for addresses at least every 32 s.
    return result == "[]", "the empty listing of the new volume", result


run_scenario(check_lookup, ["main", "east", "west"])
