#!/usr/bin/env python3
"""A group refuses ACLs and extended attributes while a member of 0.4.0 could not store them.

After the upgrade they survive the loss of the primary.
"""
import signal

from operator_harness import Agent, Group, run_scenario

ACL = "user::rw-,user:1017:r--,group::---,mask::r--,other::---"
CHANGES = [
    f"client.set_acl('ledger', {ACL!r})",
    "client.set_extended_attribute('ledger', 'user.reviewer', b'kim')",
]


def upgrade_member(group, member):
    member.stop()
    member.start("current", waits=False)
    group.wait_in_sync()


def check_upgrade(workspace):
    group = Group(workspace, version="0.4.0").start()
    agent = Agent(workspace)
    agent.run_source(f"client = rangefs.Client({group.address!r})")
    agent.run_source("client.open('ledger', 'x+').close()")
    last = group.wait_in_sync()
    for member in group.members:
        if member is not last:
            upgrade_member(group, member)
    errors = [agent.try_source(change, 60)[1] for change in CHANGES]
    upgrade_member(group, last)
    for change in CHANGES:
        agent.run_source(change, 60)
    group.wait_in_sync().stop(signal.SIGKILL)
    stored = agent.run_source(
        "client.get_acl('ledger'), client.get_extended_attribute('ledger', 'user.reviewer')", 60
    )
    return (
        all("not supported" in str(error) for error in errors) and stored == (ACL, b"kim"),
        "both changes are refused before the last upgrade, and kept after it",
        f"before: {errors}; after: {stored}",
    )


run_scenario(check_upgrade)
