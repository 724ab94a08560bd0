#!/usr/bin/env python3
"""The blocks of a file that is deleted during a read outage stay allocated until `check`.

--control has no read error. With --truncate the file is truncated instead.
"""
import sys

from store_harness import DiskFaults, IS_CONTROL, MIB, Server, run_scenario, wait_until


def run(workspace):
    disk = workspace.mount_tmpfs(500)
    faults = DiskFaults(workspace)
    server = Server(workspace, disk + "/data", ["--log-size-mib", "16"], faults.environment).start()
    client = server.connect()
    handle = client.create_file("ledger")
    client.write_data(handle, 0, b"o" * (32 * MIB))
    server.force_checkpoint(client)
    if not IS_CONTROL:
        faults.set_rule(0, faults.READ, "/blocks/0")
    if "--truncate" in sys.argv:
        client.set_size(handle, 0)
    else:
        client.remove_name("ledger")
    server.force_checkpoint(client)
    faults.clear_rule(0)

    def get_used_mib():
        return int(server.get_metrics()["pool_used_bytes"]) // MIB

    timeout = 10 if "--truncate" in sys.argv else 60
    is_freed = wait_until(lambda: get_used_mib() < 8, timeout, 0.5)
    return is_freed, "the empty store uses less than 8 MiB", f"it uses {get_used_mib()} MiB"


run_scenario(run)
