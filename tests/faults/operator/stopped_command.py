"""Runs a rangefs command up to a call that stop_at_call.c intercepts."""
import os
import subprocess

from operator_harness import get_program, read_file, wait_until


def start_stopped_command(workspace, arguments, **variables):
    """Returns the process once it has stopped. `variables` select the call."""
    library_path = workspace.get_path("stop_at_call.so")
    source_path = os.path.join(os.path.dirname(__file__), "stop_at_call.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    process = workspace.start_process(
        [get_program(), *arguments],
        "command.log",
        env=dict(os.environ, LD_PRELOAD=library_path, **variables),
    )
    wait_until(
        lambda: b"(stopped)" in read_file(f"/proc/{process.pid}/status"),
        description="the command stops",
    )
    return process
