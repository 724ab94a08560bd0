#!/usr/bin/env python3
"""`import` leaves out every file whose path exceeds PATH_MAX. 0.4.0 copies them, with status 1.

With --control the path is shorter than PATH_MAX. --release uses 0.4.0.
"""
import os
import subprocess
import sys

from operator_harness import IS_CONTROL, Server, run_scenario


def check_import(workspace):
    source = workspace.get_path("source")
    os.mkdir(source)
    os.chdir(source)
    for _ in range(10 if IS_CONTROL else 25):
        os.mkdir("d" * 200)
        os.chdir("d" * 200)
    with open("ledger", "w") as file:
        file.write("balance")
    os.chdir("/")
    server = Server(workspace, version="0.4.0" if "--release" in sys.argv else "current")
    server.start().stop()
    result = server.run_command("import", source)
    print(result.stderr.replace("d" * 200, "D"))
    output = workspace.get_path("output")
    server.run_command("export", output, check=True)
    names = subprocess.check_output(["find", output, "-type", "f", "-printf", "%f"], text=True)
    return names == "ledger", "the store has ledger", f"status {result.returncode}; files={names!r}"


run_scenario(check_import)
