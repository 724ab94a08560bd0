#!/usr/bin/env python3
""""Continue with the last surviving copy" erases that copy if its log has one damaged byte.

The survivor c has one damaged log frame, so `export --salvage` can still save its files. It is
started with two empty members after the deletion of the etcd key, as the manual says.
--control leaves the log intact.
"""

import os

from group_harness import IS_CONTROL, HarnessError, make_record, poll_until, run_scenario

FILE_COUNT = 50


def count_salvaged_files(group, output_name):
    output_directory = group.directory / output_name
    group.run_command("c", "export", "--salvage", output_directory)
    paths = output_directory.glob("ledger*")
    return sum(path.read_bytes() == make_record(path.name) for path in paths)


def run_test(group):
    group.start_group("abc")
    with group.connect_client() as client:
        for index in range(FILE_COUNT):
            with client.open(f"ledger{index}", "c+") as ledger:
                ledger.write(0, make_record(f"ledger{index}"))
        with client.open("journal", "c+") as journal:
            for index in range(5):
                journal.write(0, make_record(f"journal entry {index}"))
    group.move_primary("c")
    group.kill_processes("ab")
    group.delete_data("ab")
    group.stop_members("c")
    if not IS_CONTROL:
        with open(group.directory / "c/log", "r+b") as log:
            os.pwrite(log.fileno(), b"J", log.read().index(b"journal entry 3"))
    if (file_count := count_salvaged_files(group, "before")) != FILE_COUNT:
        raise HarnessError(f"export --salvage saves {file_count} files before the procedure")
    print(f"before the procedure, export --salvage saves {file_count} ledgers from c")

    group.delete_etcd_key()
    group.start_members("cab")
    service = "the group does not serve"
    if primary := poll_until(lambda: group.find_primary("abc"), 15):
        with group.connect_client() as client:
            name_count = len(client.list_directory())
        health = group.run_command(primary, "admin", "health")
        service = f"{primary} serves {name_count} files with health status {health.returncode}"
    print(*group.read_log("c").splitlines()[-7:], sep="\n")
    group.stop_members("abc")
    file_count = count_salvaged_files(group, "after")
    expected = f"c still has {FILE_COUNT} ledgers, whether the group serves them or refuses"
    return file_count == FILE_COUNT, expected, f"c has {file_count} ledgers; {service}"


run_scenario(run_test)
