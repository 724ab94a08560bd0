#!/usr/bin/env python3
"""After "Continue with the last surviving copy", two clients hold one exclusive lock.

Member c is down while a client opens and locks a file. Then a and b are lost, and the operator
continues from c as docs/replication.md says, with empty members d and e, or with --alone without a
group. c has no recovery record of the holder, so it grants the lock at once. The holder cannot
reach c, and its lease has not ended. --control keeps c in sync; --backup restores a backup of c.
"""

import sys

import rangefs
from group_harness import IS_CONTROL, run_scenario


def run_test(group):
    group.start_group("abc")
    with group.connect_client() as client:
        client.open("ledger", "c+").close()
    if not IS_CONTROL:
        group.stop_members("c")
    holder = group.connect_client().open("ledger")
    holder.lock(0, 4096)
    group.kill_processes(group.list_running_members())
    group.delete_data("ab")
    group.delete_etcd_key()

    # The holder is cut off from port 2049. The other client uses a Unix socket.
    group.run_nft("add rule ip faults drops tcp dport 2049 drop\n")
    if "--backup" in sys.argv:
        group.run_command("c", "backup", group.directory / "backup")
        group.delete_data("c")
        group.check_command("c", "restore", group.directory / "backup")
    if is_alone := "--alone" in sys.argv:
        (group.directory / "c/replica.json").unlink(missing_ok=True)
    else:
        group.write_config("cde")
        group.start_members("de")
    address = f"unix:{group.directory}/nfs.sock"
    group.serve_options = [f"--listen={address}"]
    group.start_members("c", is_single_server=is_alone)

    expected = "the second client waits until the holder's lease has ended"
    try:
        other = rangefs.Client(address, connect_timeout=30).open("ledger", timeout=5)
        other.lock(0, 8192, timeout=5)
    except rangefs.WaitTimeoutError:
        return True, expected, "it waits"
    holder.lock(4096, 4096, timeout=5)
    return (
        holder.is_lost,
        expected,
        "it locked bytes 0 to 8191, and the holder of 0 to 4095 then also locked 4096 to 8191;"
        f" {holder.is_lost=} {holder.lease_remaining=:.0f}",
    )


run_scenario(run_test)
