#!/usr/bin/env python3
"""A member of 0.4.0 could not store ACLs and extended attributes, so an upgraded one refuses it.

`health` names the upgrade step. After the upgrade of all, they survive the loss of the primary.
"""
import signal

from common import poll_until
from operator_harness import Agent, Group, run_scenario

ACL = "user::rw-,user:1017:r--,group::---,mask::r--,other::---"
STEP = "to 0.5.0 first"
CHANGES = [
    f"client.set_acl('ledger', {ACL!r})",
    "client.set_extended_attribute('ledger', 'user.reviewer', b'kim')",
]


def check_upgrade(workspace):
    group = Group(workspace, version="0.4.0").start()
    agent = Agent(workspace)
    agent.run_source(f"client = rangefs.Client({group.address!r})")
    agent.run_source("client.open('ledger', 'x+').close()")
    primary = group.wait_in_sync()
    first, *others = sorted(group.members, key=lambda member: member is primary)
    first.stop()
    first.start("current", waits=False)
    is_refused = poll_until(lambda: STEP in first.run_command("admin", "health").stdout, 30)
    errors = [agent.try_source(change, 60)[1] for change in CHANGES]
    for member in others:
        member.stop()
    for member in others:
        member.start("current", waits=False)
    group.wait_in_sync()
    for change in CHANGES:
        agent.run_source(change, 60)
    group.wait_in_sync().stop(signal.SIGKILL)
    stored = agent.run_source(
        "client.get_acl('ledger'), client.get_extended_attribute('ledger', 'user.reviewer')", 60
    )
    return (
        bool(is_refused)
        and all("not supported" in str(error) for error in errors)
        and stored == (ACL, b"kim"),
        "both changes are refused before the last upgrade, and kept after it",
        f"{is_refused=}; before: {errors}; after: {stored}",
    )


run_scenario(check_upgrade)
