#!/usr/bin/env python3
"""Without --overwrite, `import` replaces the mode and owner of an existing subdirectory.

With --control the second source has no directory of that name.
"""
import os
import subprocess

from operator_harness import IS_CONTROL, Server, run_scenario, write_file


def create_source(source, directory_name, file_name, mode, uid):
    directory = f"{source}/{directory_name}"
    os.makedirs(directory)
    os.chmod(source, 0o755)
    write_file(f"{directory}/{file_name}", b"balance")
    os.chmod(f"{directory}/{file_name}", 0o644)
    os.chown(directory, uid, uid)
    os.chmod(directory, mode)
    return source


def check_access(workspace):
    server = Server(workspace)
    server.start().stop()
    first = create_source(workspace.get_path("first"), "2027", "payroll", 0o700, 3001)
    name = "2026" if IS_CONTROL else "2027"
    second = create_source(workspace.get_path("second"), name, "prices", 0o755, 3002)
    server.run_command("import", first, check=True)
    result = server.run_command("import", second)
    print(result.stderr)
    mountpoint = workspace.start_mount(server.start().address)
    read = subprocess.run(
        ["cat", mountpoint + "/2027/payroll"], user=3005, group=3005, extra_groups=[], timeout=30
    )
    status = os.stat(mountpoint + "/2027")
    return (
        read.returncode != 0,
        "uid 3005 cannot read /2027/payroll",
        f"import status {result.returncode}; cat status {read.returncode}; "
        f"/2027 has mode={status.st_mode & 0o777:o} uid={status.st_uid}",
    )


run_scenario(check_access)
