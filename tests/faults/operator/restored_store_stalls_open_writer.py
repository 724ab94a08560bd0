#!/usr/bin/env python3
"""After the restore of a whole store, a file that a mount has open for writing cannot be read.

The grace period outlasts the test. With --control the file is open only for reading.
"""

import shutil

from operator_harness import IS_CONTROL, Agent, HarnessError, Server, run_rangefs, run_scenario


def check_reads(workspace):
    server = Server(workspace, options=["--no-root-squash", "--lease-seconds", "300"]).start()
    path = workspace.start_mount(server.address) + "/ledger"
    program = Agent(workspace)
    program.run_source(f"import os; open({path!r}, 'w').write('balance')")
    program.run_source(f"fd = os.open({path!r}, os.O_RDONLY if {IS_CONTROL} else os.O_RDWR)")
    backup_path = workspace.get_path("backup.rangefs")
    server.run_command("backup", backup_path, check=True)
    server.stop()
    shutil.rmtree(server.data_directory)
    run_rangefs("restore", backup_path, "--data-dir", server.data_directory, check=True)
    server.start()
    if server.call_admin("status")["state"] != "grace":
        raise HarnessError("the restored store is not in its grace period")
    results = program.try_source(
        f"[os.stat({path!r}).st_size, os.pread(fd, 9, 0).decode(), open({path!r}).read()]"
    )
    expected = ["ok", [7, "balance", "balance"]]
    return list(results) == expected, expected, results


run_scenario(check_reads)
