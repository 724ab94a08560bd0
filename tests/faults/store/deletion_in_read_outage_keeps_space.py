#!/usr/bin/env python3
"""The blocks of a file that is deleted during a read outage stay allocated until `check`.

--control has no read error. With --truncate the file is truncated instead, and with --restart
the server restarts before the outage ends.
"""
import sys

from store_harness import DiskFaults, IS_CONTROL, MIB, Server, run_scenario, poll_until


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
    if "--restart" in sys.argv:
        server.stop()
    faults.clear_rule(0)
    if "--restart" in sys.argv:
        server.start()

    def get_used_mib():
        return int(server.get_metrics()["pool_used_bytes"]) // MIB

    timeout = 10 if {"--restart", "--truncate"} & set(sys.argv) else 60
    is_freed = poll_until(lambda: get_used_mib() < 8, timeout, 0.5)
    return is_freed, "the empty store uses less than 8 MiB", f"it uses {get_used_mib()} MiB"


run_scenario(run)
