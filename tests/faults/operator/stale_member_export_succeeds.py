#!/usr/bin/env python3
"""`export` of a stopped member exits with 0, although it lacks an acknowledged file."""
from operator_harness import Agent, Group, run_scenario


def check_export(workspace):
    group = Group(workspace).start()
    primary = group.wait_in_sync()
    standby = next(member for member in group.members if member is not primary)
    standby.stop()
    Agent(workspace).run_source(
        f"rangefs.Client({group.address.split(',')}).open('/ledger', 'c+').write(0, b'friday')"
    )
    result = standby.run_command("export", workspace.get_path("tree"))
    actual = (result.returncode, "stopped member of a replica group" in result.stderr)
    return actual == (1, True), "(status, is_reported) = (1, True)", actual


run_scenario(check_export)
