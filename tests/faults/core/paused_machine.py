"""Pauses a process like a virtual machine whose clocks stop."""

import contextlib
import os
import signal
import struct
import subprocess
import time

import common


class PausedMachine:
    """Start the process with `variables` in its environment."""

    def __init__(self, environment):
        library_path = environment.get_path("stopped_clock.so")
        source_path = os.path.join(os.path.dirname(__file__), "stopped_clock.c")
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        self.lag_path = environment.get_path("clock-lags")
        common.write_file(self.lag_path, bytes(16))
        self.variables = {"LD_PRELOAD": library_path, "STOPPED_CLOCK_PATH": self.lag_path}

    @contextlib.contextmanager
    def pause_process(self, process, stops_boot_clock, stops_wall_clock):
        """Call it once."""
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOWAIT)
        start_time = time.monotonic_ns()
        yield
        lag = time.monotonic_ns() - start_time
        with open(self.lag_path, "r+b") as file:
            file.write(struct.pack("=qq", lag * stops_boot_clock, lag * stops_wall_clock))
        process.send_signal(signal.SIGCONT)
