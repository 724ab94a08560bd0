#!/usr/bin/env python3
"""`restore --path` overwrites a file under a name that it does not restore, and exits with 0.

The restore resolves all names first and locks the files afterwards. In between, a program locks
/books/current, posts to it, renames it to /archive/january, creates a new /books/current and
unlocks. --control does that before the restore starts.
"""
import os

from operator_harness import (
    Agent,
    IS_CONTROL,
    Server,
    get_program,
    run_scenario,
    wait_until,
    write_file,
)

FILE_COUNT = 10_000


def check_archive(workspace):
    source = workspace.get_path("source")
    os.makedirs(source + "/books")
    os.mkdir(source + "/archive")
    for index in range(FILE_COUNT):
        open(f"{source}/books/{index}", "w").close()
    write_file(source + "/books/current", b"december")
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source, check=True)
    server.start()
    server.run_command("admin", "create-snapshot", "december", check=True)
    program = Agent(workspace)
    program.run_source(f"client = rangefs.Client('{server.address}')")
    rotation_source = (
        "file = client.open('/books/current', 'r+'); lock = file.lock(timeout=0);"
        "file.write(8, b'+january'); client.rename('/books/current', '/archive/january');"
        "client.open('/books/current', 'x+').close(); lock.release(); file.close()"
    )

    if IS_CONTROL:
        program.run_source(rotation_source)
    restore = workspace.start_process(
        [
            get_program(),
            "restore",
            "--snapshot",
            "december",
            "--path",
            "/books",
            "--data-dir",
            server.data_directory,
        ],
        "restore.log",
    )
    if not IS_CONTROL:
        wait_until(
            lambda: server.call_admin("status")["current"]["locks"] > 0,
            description="the restore has a lock",
        )
        if program.try_source(rotation_source)[0] == "LockConflictError":
            return True, "no loss", "the program's lock was refused"
    print(
        f"restore: status {restore.wait(100)}: {workspace.read_log('restore.log').splitlines()[-1]}"
    )
    archive, current = (
        program.run_source(f"client.open('{path}', 'r').read(0, 100)")
        for path in ("/archive/january", "/books/current")
    )
    return (
        archive == b"december+january",
        "/archive/january: b'december+january'",
        (
            f"/archive/january: {archive}; /books/current: {current}; restore status"
            f" {restore.returncode}"
        ),
    )


os.umask(0)
run_scenario(check_archive)
