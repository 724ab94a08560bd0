#!/usr/bin/env python3
"""A write that waits for a slow disk executes after a reload has withdrawn its client's access.

The reload makes the client's rule read-only, or with --removed deletes it. Another client then
reads the earlier contents. When the disk catches up, the server retries the queued write with the
rights of the closed connection. With --control the disk has no delay, so no write is queued.
"""
import pathlib
import sys
import time

from common import Agent, BackgroundCall, HarnessError, wait_until
from store_harness import IS_CONTROL, MIB, DiskFaults, Server, poll_until, run_scenario

LOOPBACK_RULE = '[[client]]\nnetwork = "127.0.0.0/8"\n'
UNIX_RULE = '[[client]]\nnetwork = "unix"\n'
RESTRICTED_UNIX_RULE = "" if "--removed" in sys.argv else UNIX_RULE + "read_only = true\n"


def get_blocked_write_count(server):
    return server.get_metrics()["blocked_writes_total"]


def check_reload(workspace):
    faults = DiskFaults(workspace)
    settings_path = pathlib.Path(workspace.get_path("rangefs.toml"))
    settings_path.write_text(LOOPBACK_RULE + UNIX_RULE)
    address = "unix:" + workspace.get_path("nfs.sock")
    options = ["--config", settings_path, "--listen", address, "--log-size-mib=16"]
    data_directory = workspace.mount_tmpfs(300) + "/data"
    server = Server(workspace, data_directory, options, faults.environment).start()
    reader, bulk_writer = server.connect(), server.connect()
    ledger, bulk_file = reader.create_file("ledger"), reader.create_file("bulk")
    reader.write_data(ledger, 0, b"old")
    writer = Agent(workspace)
    writer.run_source(f"client = rangefs.Client({address!r}, delegations=False)")
    writer.run_source("file = client.open('ledger', 'r+')")

    if IS_CONTROL:
        writer.run_source("file.write(0, b'new')")
    else:
        faults.set_rule(0, faults.WRITEBACK, "/blocks/0", error_number=0, delay_ms=10**6)
        BackgroundCall(lambda: bulk_writer.write_data(bulk_file, 0, bytes(32 * MIB)))
        # Writers may be 4 MiB ahead of writeback in this log.
        wait_until(lambda: reader.get_attributes(bulk_file)[1] >= 4 * MIB)
        wait_until(lambda: get_blocked_write_count(server) > 0)
        time.sleep(1)
        blocked_count = get_blocked_write_count(server)
        writer.send_source("file.write(0, b'new')")
        wait_until(lambda: get_blocked_write_count(server) > blocked_count)

    settings_path.write_text(LOOPBACK_RULE + RESTRICTED_UNIX_RULE)
    server.run_admin("reload")
    time.sleep(1)
    earlier_data = reader.read_data(ledger, 0, 3)
    if not IS_CONTROL and earlier_data != b"old":
        raise HarnessError("the write was not queued")
    faults.clear_rule(0)
    poll_until(lambda: reader.read_data(ledger, 0, 3) != earlier_data, 5)
    later_data = reader.read_data(ledger, 0, 3)
    return (
        later_data == earlier_data,
        f"the file keeps {earlier_data}, which it had 1 s after the reload",
        f"it has {later_data}" + ("" if IS_CONTROL else f"; write: {writer.receive_result(3)}"),
    )


run_scenario(check_reload)
