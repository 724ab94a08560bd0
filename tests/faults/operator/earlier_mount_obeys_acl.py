#!/usr/bin/env python3
"""A mount of 0.4.0 checks cached names and FIFOs against the mode, which does not show an ACL.

--control restricts the modes instead.
"""
import subprocess

from operator_harness import IS_CONTROL, Server, run_scenario

CLERK_UID, TEAM_GID = 1017, 500
ACCESSES = ["cat books/2026/ledger", "exec 3<>pipe"]


def run_shell(directory, command, **options):
    return subprocess.run(["sh", "-ec", command], cwd=directory, timeout=60, **options)


def list_allowed_accesses(directory):
    clerk = {"user": CLERK_UID, "group": TEAM_GID, "extra_groups": []}
    return [access for access in ACCESSES if run_shell(directory, access, **clerk).returncode == 0]


def check_access(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    current = workspace.start_mount(server.address, "current")
    earlier = workspace.start_mount(server.address, "earlier", version="0.4.0")
    creation = "umask 022; mkdir -p books/2026; touch books/2026/ledger; mkfifo -m 666 pipe"
    run_shell(current, creation, check=True)
    before = list_allowed_accesses(earlier)
    restriction = "chmod go= books pipe" if IS_CONTROL else f"setfacl -m u:{CLERK_UID}:- books pipe"
    run_shell(current, restriction, check=True)
    # The owner's calls fill the cache again.
    run_shell(earlier, "; ".join(ACCESSES), check=True)
    after = list_allowed_accesses(earlier)
    return (
        before == ACCESSES and not after,
        "the clerk has each access before the restriction, and none after it",
        f"before: {before}; after: {after}",
    )


run_scenario(check_access)
