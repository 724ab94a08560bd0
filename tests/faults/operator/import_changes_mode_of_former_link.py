#!/usr/bin/env python3
"""`import --overwrite` gives a file the mode and owner of its former hard link, and exits with 0.

The source's two links have become separate files with equal sizes and modification times.
With --control they are separate files from the start.
"""
import os
import shutil

from operator_harness import IS_CONTROL, Server, run_scenario, write_file


def describe_files(directory):
    statuses = {name: os.stat(f"{directory}/{name}") for name in ("payroll", "template")}
    return {
        name: f"mode={status.st_mode & 0o777:o} uid={status.st_uid} links={status.st_nlink}"
        for name, status in statuses.items()
    }


def check_permissions(workspace):
    source = workspace.get_path("source")
    os.mkdir(source)
    write_file(source + "/template", b"balance")
    os.chmod(source + "/template", 0o666)
    (shutil.copy2 if IS_CONTROL else os.link)(source + "/template", source + "/payroll")
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source, check=True)
    os.unlink(source + "/payroll")
    shutil.copy2(source + "/template", source + "/payroll")
    os.chown(source + "/payroll", 3001, 3001)
    os.chmod(source + "/payroll", 0o600)
    result = server.run_command("import", source, "--overwrite")
    print(result.stderr)
    expected = describe_files(source)
    actual = describe_files(workspace.start_mount(server.start().address))
    return (
        actual == expected or result.returncode != 0,
        f"{expected}, or a failure",
        f"status {result.returncode}; {actual}",
    )


run_scenario(check_permissions)
