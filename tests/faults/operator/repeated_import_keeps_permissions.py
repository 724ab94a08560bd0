#!/usr/bin/env python3
"""A repeated `import --overwrite` neither applies nor reports a file's new mode or owner."""
import os

from operator_harness import IS_CONTROL, Server, run_scenario, write_file

NAMES = ("payroll", "reassigned")


def get_permissions(path):
    status = os.stat(path)
    return f"{status.st_mode & 0o7777:o} {status.st_uid}:{status.st_gid}"


def check_permissions(workspace):
    source = workspace.get_path("source")
    os.mkdir(source)
    os.chmod(source, 0o755)
    for name in NAMES:
        write_file(f"{source}/{name}", b"balance")
        os.chown(f"{source}/{name}", 3001, 5001)
        os.chmod(f"{source}/{name}", 0o664)
    server = Server(workspace)
    server.start().stop()
    # With --control no import precedes the changes.
    if not IS_CONTROL:
        server.run_command("import", source, check=True)
    os.chmod(source + "/payroll", 0o600)
    os.chown(source + "/reassigned", 3003, 5002)
    result = server.run_command("import", source, "--overwrite", check=IS_CONTROL)
    mountpoint = workspace.start_mount(server.start().address)
    expected = {name: get_permissions(f"{source}/{name}") for name in NAMES}
    actual = {name: get_permissions(f"{mountpoint}/{name}") for name in NAMES}
    reported_names = [
        name for name in NAMES if result.returncode > 0 and name in result.stdout + result.stderr
    ]
    return (
        all(actual[name] == expected[name] or name in reported_names for name in NAMES),
        f"{expected}, or the import reports each file that differs as a problem",
        f"{actual}; status {result.returncode}; reported: {reported_names}",
    )


run_scenario(check_permissions)
