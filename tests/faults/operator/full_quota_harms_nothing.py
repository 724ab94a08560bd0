#!/usr/bin/env python3
"""Restores and `fallocate` at a full quota, and the files without a name that count for it."""
import os
import subprocess

from common import poll_until
from expectations import expect_equal, get_outcome, run_selected_check
from operator_harness import Agent, Server, read_file, write_file

CLERK_UID, JOB_UID = 1017, 900
BLOCK_SIZE = 4096
PAYROLL = b"p" * BLOCK_SIZE


def start_server(workspace, *options):
    server = Server(workspace, options=["--no-root-squash", *options]).start()
    return server, workspace.start_mount(server.address)


def run_admin(server, *arguments):
    server.run_command("admin", *arguments, check=True)


def restore_path(server, path):
    return server.run_command("restore", "--snapshot", "sunday", "--path", path)


def run_fallocate(path, *options):
    return subprocess.run(["fallocate", *map(str, options), path], capture_output=True).returncode


def get_used_bytes(server):
    return server.call_admin("quotas")["quotas"][0]["used_bytes"]


def check_late_refusal(workspace):
    """The restore does not foresee that a range from `fallocate` moves to the earlier owner."""
    server, root = start_server(workspace)
    path = root + "/ledger"
    write_file(path, PAYROLL)
    os.truncate(path, 16 * BLOCK_SIZE)
    os.chown(path, CLERK_UID, CLERK_UID)
    os.chmod(path, 0o600)
    run_admin(server, "create-snapshot", "sunday")
    write_file(path, b"summary")
    os.chown(path, JOB_UID, JOB_UID)
    os.chmod(path, 0o644)
    expect_equal("fallocate", run_fallocate(path, "--length", 16 * BLOCK_SIZE), 0)
    run_admin(server, "set-quota", "--user", CLERK_UID, "--bytes", 2 * BLOCK_SIZE)

    restore = restore_path(server, "/ledger")
    expect_equal("the message", "stays partly restored" in restore.stderr, True)
    expect_equal("a read after the failure", get_outcome(read_file, path), "EIO")
    run_admin(server, "remove-quota", "--user", CLERK_UID)
    expect_equal("the repeated restore", restore_path(server, "/ledger").returncode, 0)
    status = os.stat(path)
    expect_equal("owner and mode", (status.st_uid, status.st_mode & 0o777), (CLERK_UID, 0o600))
    expect_equal("the data", read_file(path)[:BLOCK_SIZE], PAYROLL)


def check_sparse_restore(workspace):
    server, root = start_server(workspace)
    path = root + "/ledger"
    write_file(path, 2 * PAYROLL)
    os.truncate(path, 16 * BLOCK_SIZE)
    run_admin(server, "create-snapshot", "sunday")
    run_admin(server, "set-quota", "/", "--bytes", 0)
    with open(path, "r+b") as file:
        file.write(bytes(BLOCK_SIZE))
    expect_equal("the restore of zeros", restore_path(server, "/ledger").returncode, 0)
    expect_equal("fallocate", run_fallocate(path, "--punch-hole", "--length", BLOCK_SIZE), 0)
    expect_equal("the restore of a hole", restore_path(server, "/ledger").returncode, 1)
    expect_equal("the data", read_file(path)[: 2 * BLOCK_SIZE], bytes(BLOCK_SIZE) + PAYROLL)


def check_zero_range(workspace):
    server, root = start_server(workspace)
    path = root + "/ledger"
    write_file(path, PAYROLL)
    for limit, length, expected_status, expected_data, expected_used_bytes in (
        (BLOCK_SIZE, 2 * BLOCK_SIZE, 1, PAYROLL, BLOCK_SIZE),
        (2 * BLOCK_SIZE, 2 * BLOCK_SIZE, 0, bytes(2 * BLOCK_SIZE), 2 * BLOCK_SIZE),
        (0, BLOCK_SIZE, 0, bytes(2 * BLOCK_SIZE), 2 * BLOCK_SIZE),
    ):
        run_admin(server, "set-quota", "/", "--bytes", limit)
        status = run_fallocate(path, "--zero-range", "--length", length)
        expect_equal(
            f"limit={limit}",
            (status, get_used_bytes(server), read_file(path)),
            (expected_status, expected_used_bytes, expected_data),
        )


def check_orphans(workspace):
    """An orphan counts while its holder lives, and a restore revokes an expired holder."""
    server, root = start_server(workspace, "--lease-seconds", "2")
    write_file(root + "/ledger", PAYROLL)
    run_admin(server, "create-snapshot", "sunday")
    run_admin(server, "set-quota", "/", "--bytes", BLOCK_SIZE)
    os.truncate(root + "/ledger", 0)
    job = Agent(workspace)
    job.run_source(f"client = rangefs.Client({server.address!r})")
    job.run_source("file = client.open('scratch', 'x+')")
    job.run_source(f"file.write(0, b'x' * {BLOCK_SIZE})")
    job.run_source("client.open('empty', 'x+').close()")
    job.run_source("client.rename('empty', 'scratch')")
    expect_equal("the usage with an open orphan", get_used_bytes(server), BLOCK_SIZE)
    job.pause_process()  # The restore would prove the death of a killed one.
    poll_until(lambda: restore_path(server, "/ledger").returncode == 0, 60, 0.2)
    expect_equal("the data", read_file(root + "/ledger"), PAYROLL)


run_selected_check(globals())
