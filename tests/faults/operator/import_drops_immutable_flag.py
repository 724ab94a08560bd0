#!/usr/bin/env python3
"""`import` drops the immutable and append-only flags without a report."""
import os
import subprocess

from operator_harness import HarnessError, IS_CONTROL, Server, run_scenario, write_file

FLAGS = {"closed_ledger": "+i", "posting_journal": "+a"}


def list_overwritten_files(directory):
    """Tries to overwrite each file as a member of its group."""
    return [
        name
        for name in FLAGS
        if subprocess.run(
            ["sh", "-c", f"test -e {name} && echo edited >{name}"],
            cwd=directory,
            user=3002,
            group=5001,
            extra_groups=[],
            capture_output=True,
            timeout=30,
        ).returncode
        == 0
    ]


def check_flags(workspace):
    # On a tmpfs, no immutable file outlives the script. The flags need Linux 6.0 there.
    source = workspace.mount_tmpfs("source", "1m")
    for name, flag in FLAGS.items():
        write_file(f"{source}/{name}", b"balance")
        os.chown(f"{source}/{name}", 3001, 5001)
        os.chmod(f"{source}/{name}", 0o664)
        # With --control the files have no flags.
        if not IS_CONTROL:
            subprocess.run(["chattr", flag, f"{source}/{name}"], check=True)
    writable_names = list_overwritten_files(source)
    if writable_names != (list(FLAGS) if IS_CONTROL else []):
        raise HarnessError(f"the writable files of the source are {writable_names}")
    server = Server(workspace)
    server.start().stop()
    result = server.run_command("import", source, check=IS_CONTROL)
    reported_names = [
        name for name in FLAGS if result.returncode > 0 and name in result.stdout + result.stderr
    ]
    mountpoint = workspace.start_mount(server.start().address)
    is_complete = set(FLAGS) <= set(os.listdir(mountpoint))
    unreported_names = [
        name for name in list_overwritten_files(mountpoint) if name not in reported_names
    ]
    return (
        unreported_names == writable_names and (is_complete or result.returncode > 0),
        (
            f"overwritten without a reported problem: {writable_names}; no file is omitted with"
            " status 0"
        ),
        (
            f"overwritten without a reported problem: {unreported_names}; status"
            f" {result.returncode}; all files are imported: {is_complete}"
        ),
    )


run_scenario(check_flags)
