#!/usr/bin/env python3
"""`restore /backup/*.rangefs` fails with more backups than the soft descriptor limit.

The usual limit of 1,024 is six weeks of hourly backups. The script scales it to 64.
--control names fewer backups than the limit.
"""
import resource

from operator_harness import IS_CONTROL, Server, run_scenario

SOFT_LIMIT = 64


def set_descriptor_limit():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (SOFT_LIMIT, hard_limit))


def check_restore(workspace):
    server = Server(workspace).start()
    paths = []
    for index in range(8 if IS_CONTROL else SOFT_LIMIT):
        base_arguments = ["--base", paths[-1]] if paths else []
        paths.append(workspace.get_path(f"{index}.rangefs"))
        server.run_command("backup", paths[-1], *base_arguments, check=True)
    result = server.run_command("restore", *paths, "--path", "/", preexec_fn=set_descriptor_limit)
    return result.returncode == 0, "status 0", f"status {result.returncode}: {result.stderr[-120:]}"


run_scenario(check_restore)
