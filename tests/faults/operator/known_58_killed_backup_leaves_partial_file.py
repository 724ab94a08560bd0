#!/usr/bin/env python3
"""A backup that gets SIGTERM leaves its .partial-* file, also after the next backup. --control
sends no signal.
"""
import os
import signal
import time

from operator_harness import IS_CONTROL, Server, get_program, run_scenario


def check_leftovers(workspace):
    server = Server(workspace).start()
    directory = workspace.get_path("backups")
    os.mkdir(directory)
    server.process.send_signal(signal.SIGSTOP)
    backup = workspace.start_process(
        [
            get_program(),
            "backup",
            directory + "/nightly.rangefs",
            "--data-dir",
            server.data_directory,
        ],
        "backup.log",
    )
    time.sleep(1)
    if not IS_CONTROL:
        backup.terminate()
    server.process.send_signal(signal.SIGCONT)
    backup.wait(30)
    server.run_command("backup", directory + "/nightly.rangefs", check=True)
    names = sorted(os.listdir(directory))
    return names == ["nightly.rangefs"], ["nightly.rangefs"], names


run_scenario(check_leftovers)
