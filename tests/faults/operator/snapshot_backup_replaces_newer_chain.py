#!/usr/bin/env python3
"""`backup FILE --snapshot OLD` replaces the base of a newer increment, which then cannot restore.

The snapshot is older than the base; with --after-base, only than the increment.
--control writes to another file.
"""
import sys

from operator_harness import Agent, IS_CONTROL, Server, run_rangefs, run_scenario


def check_chain(workspace):
    server = Server(workspace).start()
    writer = Agent(workspace)
    writer.run_source(f"file = rangefs.Client('{server.address}').open('/ledger', 'c+')")
    paths = [workspace.get_path(name) for name in ("sunday", "monday", "tuesday")]
    for index, path in enumerate(paths):
        server.run_command("admin", "create-snapshot", f"before-{index}", check=True)
        writer.run_source(f"file.write({index}, b'x')")
        base_arguments = ["--base", paths[index - 1]] if index > 0 else []
        server.run_command("backup", path, *base_arguments, check=True)
    snapshot = "before-2" if "--after-base" in sys.argv else "before-0"
    output_path = workspace.get_path("other") if IS_CONTROL else paths[0]
    print(server.run_command("backup", output_path, "--snapshot", snapshot).stderr)
    result = run_rangefs("check", "--backup", paths[-1])
    server.run_command("admin", "create-snapshot", "latest", check=True)
    server.run_command("backup", paths[0], "--snapshot", "latest", check=True)
    return result.returncode == 0, "the newest backup restores", result.stderr.strip()


run_scenario(check_chain)
