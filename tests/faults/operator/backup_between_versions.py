#!/usr/bin/env python3
"""A backup or restore between this version and 0.4.0 succeeds, or fails with no wrong data."""
import os

from operator_harness import IS_CONTROL, Server, read_file, run_rangefs, run_scenario, write_file

VERSIONS = ("current",) if IS_CONTROL else ("current", "0.4.0")


def check_versions(workspace):
    failures = []

    def record_result(label, result, is_required):
        print(f"{label}: status {result.returncode}: {result.stderr.strip()[-250:]}")
        if is_required and result.returncode != 0:
            failures.append(label)
        return result.returncode == 0

    for index, server_version in enumerate(VERSIONS):
        server = Server(workspace, f"data{index}", 2049 + index, server_version).start()
        ledger = workspace.start_mount(server.address, f"mnt{index}", server_version) + "/ledger"
        for writer in VERSIONS:
            label = f"server={server_version} backup={writer}"
            full, increment = (workspace.get_path(f"{name}-{index}-{writer}") for name in "fi")
            write_file(ledger, os.urandom(3 << 20))
            result = server.run_command("backup", full, version=writer)
            is_refused = "use the backup command of its version" in result.stderr
            is_older_command = (writer, server_version) == ("0.4.0", "current")
            if not record_result(label, result, not (is_older_command and is_refused)):
                continue
            data = os.urandom(2 << 20)
            write_file(ledger, data)
            result = server.run_command("backup", increment, "--base", full)
            record_result(label + " increment", result, True)
            for reader in VERSIONS:
                name = f"{label} reader={reader}"
                is_required = reader in ("current", server_version)
                result = run_rangefs("check", "--backup", full, increment, version=reader)
                record_result(name + " check", result, is_required)
                write_file(ledger, b"changed")
                arguments = ("restore", full, increment)
                result = server.run_command(*arguments, "--path", "/ledger", version=reader)
                is_restored = record_result(name + " path", result, is_required)
                if read_file(ledger) != (data if is_restored else b"changed"):
                    failures.append(name + " path data")
                copy = Server(workspace, name)
                result = copy.run_command(*arguments, version=reader)
                if record_result(name + " whole", result, is_required):
                    copy.run_command("export", copy.data_directory + ".tree", check=True)
                    if read_file(copy.data_directory + ".tree/ledger") != data:
                        failures.append(name + " whole data")
    return not failures, "no failures", failures


run_scenario(check_versions)
