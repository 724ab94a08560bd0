#!/usr/bin/env python3
"""A standby that is partitioned together with the previous primary writes a stale backup.

Five members. a (the primary) and b lose contact with c, d, e and etcd, which elect a new primary.
A stable write is acknowledged there. `rangefs backup` on b must then fail or include that write.
--control partitions b alone.
"""

import time

from group_harness import IS_CONTROL, make_record, parse_record, run_scenario


def run_test(group):
    group.start_group("abcde")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, make_record("before the partition"))
    group.move_primary("a")
    minority = ["b"] if IS_CONTROL else ["a", "b"]
    majority = [name for name in group.members if name not in minority]
    group.partition_network(minority, [*majority, "etcd", "client"])
    primary = group.wait_for_primary(majority)
    with group.connect_client(majority) as client, client.open("ledger") as ledger:
        ledger.write(0, make_record("during the partition"))
    time.sleep(10)

    print(group.describe_member(primary), group.describe_member("b"), sep="\n")
    health = group.run_command("b", "admin", "health")
    print(f"admin health on b: status {health.returncode}: {health.stdout.strip()}")
    backup_path = group.directory / "backup.rangefs"
    backup = group.run_command("b", "backup", backup_path)
    expected = "the backup fails, or has the record 'during the partition'"
    if backup.returncode != 0:
        is_refused = "may lack recent changes" in backup.stderr
        return is_refused, expected, f"status {backup.returncode}: {backup.stderr.strip()}"
    group.check_command("restored", "restore", backup_path)
    group.check_command("restored", "export", group.directory / "exported")
    record = parse_record((group.directory / "exported/ledger").read_bytes())
    return record == "during the partition", expected, f"status 0, with the record {record!r}"


run_scenario(run_test)
