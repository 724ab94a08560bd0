"""The server, mount and worker processes of one run."""

import json
import os
import pathlib
import signal
import socket
import subprocess
import sys
import time

TIMEOUT_SECONDS = 60
MOUNT_COUNT = 2
WORKERS_PER_MOUNT = 4


def wait_until(predicate):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate.__qualname__} was false for {TIMEOUT_SECONDS} s")
        time.sleep(0.05)
    return result


class Deployment:
    def __init__(self, options):
        self.options = options
        self.directory = options.output_directory
        self.program = options.build_directory / "rangefs"
        self.volumes = [""]
        if options.topology == "cluster":
            self.volumes = [f"/volume{index}" for index in range(3)]
        self.server = None
        self.addresses = None
        self.mounts = {}
        self.workers = {}
        self.worker_settings = {}
        self.started_worker_count = 0

    def start_process(self, log_name, *command):
        with open(self.directory / f"{log_name}.log", "a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def start_server(self):
        """Starts `serve`, `local-group` or `local-cluster`, and waits until it serves."""
        data_directory = self.directory / "data"
        if self.options.topology == "single":
            if not self.addresses:
                # While this socket is bound, the kernel assigns the port to no other socket.
                self.port_reservation = socket.socket()
                self.port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                self.port_reservation.bind(("127.0.0.1", 0))
                self.addresses = f"127.0.0.1:{self.port_reservation.getsockname()[1]}"
            command = ["serve", "--data-dir", data_directory, "--listen", self.addresses]
        else:
            command = [f"local-{self.options.topology}", "--dir", data_directory, "--port=0"]
            command += ["--groups=3"] * (self.options.topology == "cluster") + ["--"]
        command += [f"--lease-seconds={self.options.lease_seconds}", "--no-root-squash"]
        log_path = self.directory / "server.log"
        log_offset = log_path.stat().st_size if log_path.exists() else 0
        self.server = self.start_process(
            "server", self.program, *command, "--threads=2", "--log-size-mib=64"
        )

        def read_addresses():
            lines = log_path.read_bytes()[log_offset:].decode().split("\n")[:-1]
            return [line.split()[-1] for line in lines if line.startswith("listening on ")]

        self.addresses = wait_until(read_addresses)[0]

    def list_members(self, volume):
        """Returns the data directories of the group that holds `volume`."""
        group_directory = self.directory / "data" / volume[1:].replace("volume", "group")
        return [group_directory / name for name in "abc"]

    def find_pid(self, data_directory):
        """Returns the process ID of the launcher's child that uses `data_directory`, or None."""
        children = pathlib.Path(f"/proc/{self.server.pid}/task/{self.server.pid}/children")
        for pid in children.read_text().split():
            try:
                arguments = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            except (FileNotFoundError, ProcessLookupError):
                continue
            if f"--data-dir={data_directory}" in arguments:
                return int(pid)
        return None

    def run_admin(self, data_directory, command):
        """Returns the command's JSON result, or an empty object after a failure."""
        result = subprocess.run(
            [self.program, "admin", "--data-dir", data_directory, "--json", command],
            capture_output=True,
        )
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def wait_for_primary(self, volume, in_sync_count=3):
        """Returns the data directory of the primary, once `in_sync_count` members are in sync."""

        def find_primary():
            for member in self.list_members(volume):
                status = self.run_admin(member, "group")
                peers = status["members"] if status.get("serving") else []
                if sum(peer["in_sync"] and peer["reachable"] for peer in peers) >= in_sync_count:
                    return member
            return None

        return wait_until(find_primary)

    def start_mount(self, name):
        mount_point = self.directory / name
        if name not in self.mounts:
            mount_point.mkdir()
        self.mounts[name] = self.start_process(
            name, self.program, "mount", self.addresses, mount_point
        )
        wait_until(lambda: os.path.ismount(mount_point))

    def start_worker(self, index, client=None):
        self.started_worker_count += 1
        process = f"worker{self.started_worker_count}"
        is_on_mount = not client and index < MOUNT_COUNT * WORKERS_PER_MOUNT
        client = client or (f"mount{index % MOUNT_COUNT}" if is_on_mount else process)
        settings = self.worker_settings[index] = {
            "index": index,
            "process": process,
            "client": client,
            "mount": str(self.directory / client) if is_on_mount else "",
            "addresses": self.addresses,
            "volumes": self.volumes,
            "worker_count": self.options.worker_count,
            "think_seconds": 0.03 * len(self.volumes),
            "seed": self.options.seed,
            "output_directory": str(self.directory),
        }
        script = pathlib.Path(__file__).with_name("worker.py")
        self.workers[index] = self.start_process(
            "workers", sys.executable, script, json.dumps(settings)
        )

    def stop_processes(self):
        for process in [*self.workers.values(), *self.mounts.values()]:
            process.kill()
        for process in [*self.mounts.values(), *self.workers.values()]:
            process.wait()
        for name in self.mounts:
            subprocess.run(["umount", "--lazy", self.directory / name])
        if self.server:
            self.server.terminate()
            self.server.send_signal(signal.SIGCONT)
            self.server.wait()
