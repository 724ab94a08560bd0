#!/usr/bin/env python3
"""After `add-volume --reassign`, a delegation keeps the abandoned copy of a file in use.

A program has /ledgers/ledger open on east. The volume is reassigned to west, where another client
locks and writes that path. The program still gets the lock, and reads the former bytes under it.
docs/cluster.md says that open files give ESTALE.

With --control the program uses no delegations. With --cut-off it can reach no server.
"""

import sys
import time

from cluster_harness import IS_CONTROL, drop_packets, run_scenario, wait_until

MAP_KEY = "/rangefs/namespaces/main"


def check_locked_read(cluster):
    cluster.add_volume("/ledgers", "east")
    program_gid = cluster.allocate_gid()
    program = cluster.start_agent("program", program_gid)
    program.run_source(f"client = rangefs.Client(addresses, delegations={not IS_CONTROL})")
    program.run_source("file = client.open('/ledgers/ledger', 'x+'); file.write(0, b'east')")
    program.run_source("with file.lock(0, 4096): file.read(0, 4)")
    if "--cut-off" in sys.argv and not IS_CONTROL:
        drop_packets(f"meta skgid {program_gid} tcp dport 2049")
        # The filter selects the connection by this call's packet.
        program.run_source("threading.Thread(target=client.remove, args=['/ledgers/x']).start()")
    cluster.run_etcdctl("del", MAP_KEY)
    wait_until(lambda: b"/ledgers" in cluster.run_etcdctl("get", MAP_KEY))
    cluster.add_volume("/ledgers", "west", "--reassign")
    with cluster.connect_client() as client, client.open("/ledgers/ledger", "x+") as file:
        with file.lock(0, 4096):
            file.write(0, b"west")
            time.sleep(5)
            source = "(lock := file.lock(0, 4096, timeout=0), file.read(0, 4))[1]"
            result = program.try_source(source)
    return result.startswith("error"), "ESTALE", f"the locked read gives {result}"


run_scenario(check_locked_read, ["main", "east", "west"])
