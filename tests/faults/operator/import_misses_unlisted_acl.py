#!/usr/bin/env python3
"""`import` keeps the mode of a file whose Windows ACL is absent from its list of attributes."""
import os
import subprocess
from pathlib import Path

from operator_harness import Server, run_scenario, write_file

NAMES = ("payroll", "public")


def check_modes(workspace):
    library_path = workspace.get_path("unlisted_acl.so")
    source_path = Path(__file__).with_name("unlisted_acl.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    os.mkdir(workspace.get_path("source"))
    for name in NAMES:
        write_file(workspace.get_path("source", name), b"balance")
        os.chmod(workspace.get_path("source", name), 0o666)
    server = Server(workspace)
    server.start().stop()
    os.environ["LD_PRELOAD"] = library_path
    status = server.run_command("import", workspace.get_path("source")).returncode
    del os.environ["LD_PRELOAD"]
    server.run_command("export", workspace.get_path("tree"), check=True)
    modes = [oct(os.stat(workspace.get_path("tree", name)).st_mode & 0o777) for name in NAMES]
    expected = (1, ["0o600", "0o666"])
    return (status, modes) == expected, f"(status, modes) = {expected}", (status, modes)


run_scenario(check_modes)
