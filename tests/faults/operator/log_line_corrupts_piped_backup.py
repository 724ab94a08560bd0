#!/usr/bin/env python3
"""`rangefs backup - | gzip` of a stopped server has the store's log messages inside the backup.

By default the trigger is a nearly full data disk, and the backup exits with 0. With --damage it is
one damaged block, after which the backup must still hold all other files. --control leaves the
trigger out.
"""
import os
import subprocess
import sys

from operator_harness import (
    Agent,
    HarnessError,
    IS_CONTROL,
    Server,
    flip_bit,
    get_program,
    read_file,
    run_rangefs,
    run_scenario,
    write_file,
)

FILE_COUNT = 20


def run_shell(workspace, command):
    return subprocess.run(
        ["bash", "-o", "pipefail", "-c", command],
        cwd=workspace.directory,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=60,
        env=dict(os.environ, RANGEFS=get_program()),
    )


def check_backup(workspace):
    disk = workspace.mount_tmpfs("disk", "200m")
    source = workspace.get_path("source")
    os.mkdir(source)
    os.chmod(source, 0o777)
    for index in range(FILE_COUNT):
        write_file(f"{source}/{index:02}", b"ledger %02d " % index + os.urandom(1 << 20))
    server = Server(workspace, data_directory=disk + "/data")
    server.start().stop()
    server.run_command("import", source, check=True)
    if "--damage" in sys.argv:
        if not IS_CONTROL and flip_bit(disk + "/data/blocks/0", b"ledger 15 ") != 1:
            raise HarnessError("the pool does not have the block of /15 exactly once")
    elif not IS_CONTROL:
        server.start()
        writer = Agent(workspace)
        writer.run_source(
            f"client = rangefs.Client('{server.address}'); file = client.open('/large', 'c+')"
        )
        print(
            "a client fills the disk:",
            writer.try_source(
                "for index in range(200): file.write(index << 20, b'x' * (1 << 20))", timeout=60
            ),
        )
        writer.run_source("client.close()")
        server.stop()

    backup = run_shell(
        workspace, '"$RANGEFS" backup - --data-dir disk/data | gzip -1 > sunday.rangefs.gz'
    )
    print(f"backup: status {backup.returncode}: {backup.stderr.strip()}")
    print(
        "log messages in the backup, with their offsets:",
        run_shell(
            workspace, r"gzip -dc sunday.rangefs.gz | grep -abo '\[20.\{21\}\] \[.*'"
        ).stdout.strip()
        or None,
    )
    restore = run_shell(
        workspace, '"$RANGEFS" restore <(gzip -dc sunday.rangefs.gz) --data-dir restored'
    )
    print(f"restore: status {restore.returncode}: {restore.stderr.strip()}")
    tree = workspace.get_path("tree")
    run_rangefs("export", tree, "--data-dir", workspace.get_path("restored"))
    count = sum(
        os.path.exists(f"{tree}/{name}")
        and read_file(f"{tree}/{name}") == read_file(f"{source}/{name}")
        for name in os.listdir(source)
        if name != "15"
    )
    is_refused = backup.returncode != 0 and "--damage" not in sys.argv
    return (
        count == FILE_COUNT - 1 or is_refused,
        f"the backup restores {FILE_COUNT - 1} of {FILE_COUNT - 1} files",
        f"backup status {backup.returncode}; it restores {count} of {FILE_COUNT - 1} files",
    )


run_scenario(check_backup)
