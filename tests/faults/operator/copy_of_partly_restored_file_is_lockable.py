#!/usr/bin/env python3
"""A locking reader gets a mixture of two versions from a backup taken after a killed restore.

The file is restored with --path; with --whole, the store; with --snapshot, from a snapshot.
With --export, an export must name the file as a problem; with --check, a check.
--control does not kill the restore.
"""
import signal
import sys

from operator_harness import Agent, IS_CONTROL, Server, read_file, run_scenario
from stopped_command import start_stopped_command

MIB_COUNT = 6


def check_copy(workspace):
    is_whole = "--whole" in sys.argv
    options = ["--lease-seconds", "10"] if is_whole else []
    server = Server(workspace, options=options).start()
    agent = Agent(workspace)

    def run_on_file(source):
        return agent.try_source(
            f"with rangefs.Client('{server.address}') as client:\n"
            f"  with client.open('/ledger', 'c+') as file, file.lock(): {source}",
            timeout=120,
        )

    old_path = workspace.get_path("old")
    assert run_on_file(f"file.write(0, b'o' * ({MIB_COUNT} << 20))")[0] == "ok"
    server.run_command("backup", old_path, check=True)
    assert run_on_file(f"file.write(0, b'n' * ({MIB_COUNT} << 20))")[0] == "ok"
    arguments = ["restore", old_path, "--path", "/ledger"]
    restore = start_stopped_command(
        workspace, [*arguments, "--data-dir", server.data_directory], STOP_AT_READ="1"
    )
    restore.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
    restore.wait(90)

    if "--export" in sys.argv:
        server.stop()
        result = server.run_command("export", workspace.get_path("export"))
        size = len(read_file(workspace.get_path("export/ledger")))
        actual = (result.returncode, "ledger is partly restored" in result.stderr, size)
        expected = (0 if IS_CONTROL else 1, not IS_CONTROL, MIB_COUNT << 20)
        return actual == expected, f"(status, is_named, size) = {expected}", actual
    if "--check" in sys.argv:
        server.stop()
        result = server.run_command("check")
        actual = (result.returncode, "(/ledger): it is partly restored" in result.stderr)
        expected = (0 if IS_CONTROL else 1, not IS_CONTROL)
        return actual == expected, f"(status, is_named) = {expected}", actual
    if "--snapshot" in sys.argv:
        server.run_command("admin", "create-snapshot", "mixed")
        source = ["--snapshot", "mixed"]
    else:
        old_contents = read_file(old_path)
        status = server.run_command("backup", old_path).returncode
        if not IS_CONTROL and (status != 1 or read_file(old_path) != old_contents):
            return False, "status 1, and the intact backup is kept", f"{status=}"
        source = [old_path if IS_CONTROL else old_path + ".incomplete"]
    if is_whole:
        server.stop()
        server = Server(workspace, "restored", options=options)
        server.run_command("restore", *source)
        server.start()
    else:
        server.run_command("restore", *source, "--path", "/ledger")

    read_source = f"data = file.read(0, {MIB_COUNT} << 20)[:: 1 << 20]"
    status, message = run_on_file(read_source)
    if "Input/output error" in str(message) and not IS_CONTROL:
        server.run_command(*arguments, check=True)
        status, message = run_on_file(read_source)
    server.run_command("backup", old_path, check=True)
    server.run_command("admin", "create-snapshot", "complete", check=True)
    expected = b"o" * MIB_COUNT
    actual = agent.run_source("data") if status == "ok" else f"{status}: {message}"
    return actual == expected, f"{expected}, after EIO until the first restore is repeated", actual


run_scenario(check_copy)
