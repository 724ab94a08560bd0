#!/usr/bin/env python3
"""After "delete replica.json and serve it alone", returning members serve the same store too.

All members lose power, and only c boots. It continues alone, and the etcd key is deleted only if c
asks for that. Then a and b boot too. Both clients have all three addresses.
--control also deletes the etcd key. With --from-release, 0.4.0 runs until the power loss. With
--fixture VERSION the directories are of that release, and with --without-rules c has not yet saved
replica-rules.json. With --import, an offline import precedes the start of c.
"""

import sys

import common
from group_harness import (
    IS_CONTROL,
    PROGRAM,
    RECORD_SIZE,
    make_record,
    parse_record,
    poll_until,
    rangefs,
    run_scenario,
    wait_until,
)

OLD_PROGRAM = common.get_program("0.4.0")


def run_test(group):
    group.serve_options = ["--lease-seconds=5"]  # Each restart below has a grace period.
    if has_fixture := "--fixture" in sys.argv:
        group.load_fixture(sys.argv[sys.argv.index("--fixture") + 1])
    else:
        group.write_config("abc")
        group.start_etcd()
        group.start_members("abc", OLD_PROGRAM if "--from-release" in sys.argv else PROGRAM)
        group.move_primary("a")
        with group.connect_client() as client, client.open("ledger", "c+") as ledger:
            ledger.write(0, make_record("written in the group"))
        group.move_primary("c")
        wait_until((group.directory / "c/replica-rules.json").exists, "c's copy of the rules")
        group.kill_processes("abc")
    if "--without-rules" in sys.argv:
        (group.directory / "c/replica-rules.json").unlink()
    (group.directory / "c/replica.json").unlink()
    if "--import" in sys.argv:
        (group.directory / "source").mkdir()
        group.check_command("c", "import", group.directory / "source")
    if IS_CONTROL:
        group.delete_etcd_key()
    group.start_members("c", is_single_server=True)
    wait_until(
        lambda: group.processes["c"].poll() is not None
        or group.run_command("c", "admin", "clients").returncode == 0,
        "the start of c, or its refusal",
    )
    if group.processes["c"].poll() is not None:
        record_path = group.directory / "c/replica-group.json"
        if has_fixture and f"delete {record_path}" in group.read_log("c"):
            instruction = "delete the group's etcd key"
            record_path.unlink()
        else:
            instruction = "etcdctl del /rangefs/groups/main"
        if instruction not in group.read_log("c"):
            return False, "a refusal that names the etcd key", group.read_log("c").splitlines()[-1]
        if not IS_CONTROL:
            group.delete_etcd_key()
        group.start_members("c", is_single_server=True)
    elif not IS_CONTROL:
        return False, "c refuses to start while the etcd key exists", "it serves"
    first_ledger = group.connect_client().open("ledger")
    first_lock = first_ledger.lock(0, RECORD_SIZE)
    first_ledger.write(0, make_record("written on the last copy"))

    group.start_members("ab")
    if primary := poll_until(lambda: group.find_primary(candidates="ab"), 10):
        return False, "only c serves", f"{primary} serves too"
    second_ledger = group.connect_client().open("ledger")
    expected = "the second client's lock conflicts"
    try:
        _, record = second_ledger.lock_and_read(0, RECORD_SIZE, timeout=3)
    except rangefs.WaitTimeoutError:
        return True, expected, "it conflicts"
    first_ledger.write(0, make_record("written under the first lock"))
    first_lock.release()
    return False, expected, f"both clients hold the lock; the second reads {parse_record(record)!r}"


run_scenario(run_test)
