"""Paths, a server process and polling for the Python tests."""

import json
import os
import pathlib
import subprocess
import time

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = pathlib.Path(
    os.environ.get("RANGEFS_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build")
)
TIMEOUT_SECONDS = 60


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"the condition was false for {TIMEOUT_SECONDS} s"
        time.sleep(0.02)


def run_program(*arguments, **options):
    """Returns the standard output of a program that must succeed."""
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=300, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


class Server:
    """`rangefs serve` on free loopback ports."""

    def __init__(self, data_directory, lease_seconds=90):
        self.data_directory = data_directory
        self.process = subprocess.Popen(
            [BUILD_DIRECTORY / "rangefs", "serve", "--data-dir", data_directory, "--threads", "2"]
            + ["--listen", "127.0.0.1:0", "--monitor", "127.0.0.1:0", "--no-root-squash"]
            + ["--lease-seconds", str(lease_seconds)],
            stdout=subprocess.PIPE,
            text=True,
        )
        announced = dict(self.process.stdout.readline().strip().split(" on ") for _ in range(2))
        self.address = announced["listening"]
        self.monitor_url = announced["monitor"]
        wait_until(lambda: self.run_admin("status")["state"] == "serving")

    def run_admin(self, *arguments):
        command = [BUILD_DIRECTORY / "rangefs", "admin", "--data-dir", self.data_directory]
        return json.loads(run_program(*command, "--json", *arguments))

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process.stdout.close()
