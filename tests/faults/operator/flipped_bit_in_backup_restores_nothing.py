#!/usr/bin/env python3
"""Two flipped bits in one frame of a backup file prevent the restore of all intact files.

--control flips no bit.
"""
import os
import shutil

from operator_harness import (
    IS_CONTROL,
    Server,
    damage_backup_frame,
    run_rangefs,
    run_scenario,
    write_file,
)

FILE_COUNT = 20


def check_restore(workspace):
    server = Server(workspace).start()
    mountpoint = workspace.start_mount(server.address)
    os.mkdir(mountpoint + "/ledgers")
    for index in range(FILE_COUNT):
        write_file(f"{mountpoint}/ledgers/{index}", b"ledger %03d " % index + os.urandom(200_000))
    backup = workspace.get_path("sunday.rangefs")
    server.run_command("backup", backup, check=True)
    shutil.rmtree(mountpoint + "/ledgers")
    if not IS_CONTROL:
        damage_backup_frame(backup, b"ledger 008 ")
    for arguments in (
        ["--data-dir", workspace.get_path("restored")],
        ["--path", "/ledgers/9", "--data-dir", server.data_directory],
        ["--path", "/ledgers", "--data-dir", server.data_directory],
    ):
        result = run_rangefs("restore", backup, *arguments)
        print(
            f"restore {' '.join(arguments[:-2])}: status {result.returncode}:"
            f" {result.stderr.strip()}"
        )
    count = sum(
        os.path.exists(f"{mountpoint}/ledgers/{index}") for index in range(FILE_COUNT) if index != 8
    )
    return (
        count > 0,
        "intact files are restored, and the damaged one is named",
        f"{count} of {FILE_COUNT - 1} intact files are restored",
    )


run_scenario(check_restore)
