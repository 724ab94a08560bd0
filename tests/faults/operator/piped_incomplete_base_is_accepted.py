#!/usr/bin/env python3
"""`--base <(gzip -dc FILE)` continues a backup that lacks a damaged block, after that block was
repaired.

The store is intact and the increment exits with 0, but its chain lacks the block. --control names
the file.
"""
import os
import subprocess

from operator_harness import (
    Group,
    HarnessError,
    IS_CONTROL,
    Server,
    flip_bit,
    get_program,
    run_rangefs,
    run_scenario,
    write_file,
)


def check_chain(workspace):
    source = workspace.get_path("source")
    os.mkdir(source)
    write_file(source + "/ledger", b"balance 1000".ljust(8192))
    group = Group(workspace)
    first = group.members[0]
    Server(workspace, first.name).start().stop()
    first.run_command("import", source, check=True)
    group.start()
    first.stop()
    if flip_bit(first.data_directory + "/blocks/0", b"balance 1000") != 1:
        raise HarnessError("the pool does not have the record exactly once")
    base, increment = workspace.get_path("sunday.rangefs"), workspace.get_path("monday.rangefs")
    if first.run_command("backup", base).returncode != 1 or not os.path.exists(base):
        raise HarnessError("the backup of the damaged member is not an incomplete one")
    first.start(waits=False)
    primary = group.wait_in_sync()
    base_argument = '"$1"' if IS_CONTROL else '<(cat "$1")'
    result = subprocess.run(
        [
            "bash",
            "-c",
            f'"$0" backup "$2" --base {base_argument} --data-dir "$3"',
            get_program(),
            base,
            increment,
            primary.data_directory,
        ],
        capture_output=True,
        text=True,
        timeout=60,
    )
    restore = run_rangefs("restore", base, increment, "--data-dir", workspace.get_path("restored"))
    print(result.stderr + restore.stderr, end="")
    return (
        restore.returncode == 0 or result.returncode != 0,
        "a backup with status 0 restores with status 0",
        f"backup status {result.returncode}, restore status {restore.returncode}",
    )


run_scenario(check_chain)
