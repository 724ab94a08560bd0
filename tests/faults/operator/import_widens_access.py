#!/usr/bin/env python3
"""`import` drops ACL entries that deny access, so the excluded users gain access."""
import os
import struct
import subprocess

from operator_harness import HarnessError, IS_CONTROL, Server, run_scenario, write_file

USER_OBJ, USER, GROUP_OBJ, GROUP, MASK, OTHER = 1, 2, 4, 8, 16, 32
OWNER_UID, CLERK_UID, EXCLUDED_UID, OTHER_UID = 3001, 3002, 3004, 3005
TEAM_GID, OTHER_GID = 5001, 5003


def set_acl(path, kind, *entries):
    """Each entry is (tag, permission bits, user or group ID), as in linux/posix_acl_xattr.h."""
    value = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
    os.setxattr(path, f"system.posix_acl_{kind}", value)


def is_allowed(directory, uid, gid, command):
    return (
        subprocess.run(
            ["sh", "-c", command],
            cwd=directory,
            user=uid,
            group=gid,
            extra_groups=[],
            umask=0o022,
            capture_output=True,
            timeout=30,
        ).returncode
        == 0
    )


def list_allowed_accesses(directory):
    is_allowed(directory, CLERK_UID, TEAM_GID, "echo invoice >inbox/new")
    results = {
        "the excluded user writes accounts/ledger": is_allowed(
            directory, EXCLUDED_UID, TEAM_GID, "echo >>accounts/ledger"
        ),
        "the excluded group reads payroll": is_allowed(
            directory, OTHER_UID, OTHER_GID, "cat payroll"
        ),
        "another user reads a new file in inbox": is_allowed(
            directory, OTHER_UID, OTHER_GID, "cat inbox/new"
        ),
    }
    is_allowed(directory, CLERK_UID, TEAM_GID, "rm inbox/new")
    return {access for access, result in results.items() if result}


def create_source(source):
    os.makedirs(source + "/accounts")
    os.mkdir(source + "/inbox")
    for name in ("accounts/ledger", "payroll", "public"):
        write_file(f"{source}/{name}", b"balance")
    for name, mode in {
        ".": 0o755,
        "accounts": 0o2770,
        "accounts/ledger": 0o660,
        "inbox": 0o2775,
        "payroll": 0o644,
        "public": 0o644,
    }.items():
        os.chown(f"{source}/{name}", OWNER_UID, TEAM_GID)
        os.chmod(f"{source}/{name}", mode)
    # With --control the source has no ACLs.
    if not IS_CONTROL:
        set_acl(
            source + "/accounts",
            "access",
            (USER_OBJ, 7, 0),
            (USER, 0, EXCLUDED_UID),
            (GROUP_OBJ, 7, 0),
            (MASK, 7, 0),
            (OTHER, 0, 0),
        )
        set_acl(
            source + "/payroll",
            "access",
            (USER_OBJ, 6, 0),
            (GROUP_OBJ, 4, 0),
            (GROUP, 0, OTHER_GID),
            (MASK, 4, 0),
            (OTHER, 4, 0),
        )
        set_acl(source + "/inbox", "default", (USER_OBJ, 7, 0), (GROUP_OBJ, 7, 0), (OTHER, 0, 0))


def check_access(workspace):
    source = workspace.get_path("source")
    create_source(source)
    source_accesses = list_allowed_accesses(source)
    if len(source_accesses) != (3 if IS_CONTROL else 0):
        raise HarnessError(f"the source's file system allows {source_accesses}")
    server = Server(workspace)
    server.start().stop()
    result = server.run_command("import", source)
    print(result.stdout + result.stderr)
    mountpoint = workspace.start_mount(server.start().address)
    imported_accesses = list_allowed_accesses(mountpoint)
    is_complete = is_allowed(
        mountpoint, OWNER_UID, TEAM_GID, "cat public payroll accounts/ledger && ls inbox"
    )
    return (
        imported_accesses == source_accesses and (is_complete or result.returncode > 0),
        "nobody gains access; the owner reads every file, or the import reports a problem",
        (
            f"status {result.returncode}; the owner reads every file: {is_complete}; "
            f"gained: {sorted(imported_accesses - source_accesses)}"
        ),
    )


run_scenario(check_access)
