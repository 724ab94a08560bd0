#!/usr/bin/env python3
"""The restore of a directory gives a user the access that was withdrawn after the snapshot.

With --control it was withdrawn before the snapshot.
"""

from operator_harness import IS_CONTROL, Agent, Server, run_scenario


def check_access(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    owner, clerk = Agent(workspace), Agent(workspace)
    owner.run_source(
        f"client = rangefs.Client({server.address!r}); client.make_directory('payroll', 0o700)\n"
        "with client.open('payroll/salaries', 'x+', permissions=0o644) as file: file.write(0, b'9')"
    )
    acl_source = "client.set_acl('payroll', 'user::rwx,user:1001:%s,group::---,other::---')"
    owner.run_source(acl_source % ("---" if IS_CONTROL else "r-x"))
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    owner.run_source(acl_source % "---")
    server.run_command("restore", "--snapshot", "sunday", "--path", "/payroll", check=True)
    clerk.run_source("os.setgid(1001); os.setuid(1001)")
    clerk.run_source(f"client = rangefs.Client({server.address!r})")
    result = clerk.try_source("client.open('payroll/salaries', 'r').read(0, 1)")
    return result[0] == "PermissionError", "the clerk gets PermissionError", result


run_scenario(check_access)
