"""The server, mount and worker processes of one run."""

import json
import os
import pathlib
import secrets
import signal
import subprocess
import sys
import threading
import time

from network import SUBNET, Network

TIMEOUT_SECONDS = 60
RESTART_DELAY_SECONDS = 3
MOUNT_COUNT = 2
WORKERS_PER_MOUNT = 4
# Each of these hosts has one mount and up to three library clients. The other clients are on the
# host of the bridge.
CLIENT_HOST_COUNT = MOUNT_COUNT
LIBRARY_CLIENTS_PER_HOST = 3
NFS_PORT = 2049
ETCD_PORT = 2379


def wait_until(predicate):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate.__qualname__} was false for {TIMEOUT_SECONDS} s")
        time.sleep(0.05)
    return result


def is_mount_serving(mount_point):
    """A killed mount still answers stat from the kernel's cache, but never statvfs."""
    try:
        os.statvfs(mount_point)
    except OSError:
        return False
    return os.path.ismount(mount_point)


class Deployment:
    def __init__(self, options):
        self.options = options
        self.directory = options.output_directory
        self.program = options.build_directory / "rangefs"
        self.volumes = [""]
        if options.topology == "cluster":
            self.volumes = [f"/volume{index}" for index in range(3)]
        self.network = Network()
        self.client_hosts = [self.network.add_host() for _ in range(CLIENT_HOST_COUNT)]
        self.etcd_directory = self.directory / "data" / "etcd"
        self.server_hosts = {
            member: self.network.add_host()
            for volume in self.volumes
            for member in self.list_members(volume)
        }
        self.addresses = ",".join(
            f"{self.server_hosts[member].address}:{NFS_PORT}"
            for member in self.list_members(self.volumes[0])
        )
        self.server = None
        """The process of a single server."""
        self.supervised_processes = {}
        """The processes of etcd and the members, by data directory."""
        self.supervisors = []
        self.crashes = []
        self.stop_event = threading.Event()
        self.mounts = {}
        self.workers = {}
        self.worker_settings = {}
        self.started_worker_count = 0

    def start_process(self, host, log_name, *command):
        with open(self.directory / f"{log_name}.log", "a") as log:
            return subprocess.Popen(host.wrap_command(*command), stdout=log, stderr=log)

    def make_serve_command(self, data_directory):
        return [
            self.program,
            "serve",
            f"--data-dir={data_directory}",
            f"--listen={self.server_hosts[data_directory].address}:{NFS_PORT}",
            f"--allow-network={SUBNET}",
            "--trust-allowed-networks",
            f"--lease-seconds={self.options.lease_seconds}",
            "--no-root-squash",
            "--threads=2",
            "--log-size-mib=64",
        ]

    def start_server(self):
        """Starts the server, or etcd and all groups, and waits until clients are served."""
        if self.options.topology != "single":
            return self.start_groups()
        ((data_directory, host),) = self.server_hosts.items()
        log_path = self.directory / "server.log"
        log_offset = log_path.stat().st_size if log_path.exists() else 0
        self.server = self.start_process(host, "server", *self.make_serve_command(data_directory))
        wait_until(lambda: b"listening on " in log_path.read_bytes()[log_offset:])

    def start_groups(self):
        self.etcd_host = self.network.add_host()
        url = f"http://{self.etcd_host.address}:{ETCD_PORT}"
        self.etcd_directory.parent.mkdir()
        self.supervise_process(
            self.etcd_directory,
            self.etcd_host,
            "etcd",
            f"--data-dir={self.etcd_directory}",
            f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}",
            "--heartbeat-interval=20",
            "--election-timeout=100",
        )
        config_paths = [self.write_group_config(volume, url) for volume in self.volumes]
        for volume, config_path in zip(self.volumes, config_paths):
            for member in self.list_members(volume):
                arguments = [f"--group-config={config_path}", f"--node={member.name}"]
                command = self.make_serve_command(member) + arguments
                self.supervise_process(member, self.server_hosts[member], *command)
        for volume in self.volumes:
            self.wait_for_primary(volume)
        for volume in filter(None, self.volumes):
            command = [self.program, "cluster", "add-volume", volume, f"--group={volume[1:]}"]
            command.append(f"--group-config={config_paths[0]}")
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def write_group_config(self, volume, etcd_url):
        members = self.list_members(volume)
        directory = members[0].parent
        directory.mkdir(exist_ok=True)
        (directory / "group.key").touch(0o600)
        (directory / "group.key").write_text(secrets.token_hex(32))
        lines = [f'name = "{volume[1:] or "main"}"', 'secret_file = "group.key"']
        if volume:
            lines.append(f'root_group = "{self.volumes[0][1:]}"')
        lines += ["[etcd]", f'endpoints = ["{etcd_url}"]']
        for member in members:
            address = self.server_hosts[member].address
            lines += ["[[member]]", f'name = "{member.name}"', f'address = "{address}"']
        (directory / "group.toml").write_text("\n".join(lines))
        return directory / "group.toml"

    def supervise_process(self, data_directory, host, *command):
        """Runs `command`, and again a few seconds after each exit."""

        def run_process():
            log_name = "-".join(data_directory.relative_to(self.directory / "data").parts)
            while True:
                process = self.start_process(host, log_name, *command)
                self.supervised_processes[data_directory] = process
                if process.wait() not in (0, -signal.SIGKILL, -signal.SIGTERM):
                    self.crashes.append(f"{log_name} exited with status {process.returncode}")
                if self.stop_event.wait(RESTART_DELAY_SECONDS):
                    return

        self.supervisors.append(threading.Thread(target=run_process))
        self.supervisors[-1].start()

    def list_members(self, volume):
        """Returns the data directories of the servers that hold `volume`."""
        if self.options.topology == "single":
            return [self.directory / "data"]
        return [self.directory / "data" / volume[1:] / name for name in "abc"]

    def find_pid(self, data_directory):
        """Returns the ID of the running process that uses `data_directory`, or None."""
        process = self.supervised_processes.get(data_directory)
        return process.pid if process and process.returncode is None else None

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

    def start_mount(self, name, *arguments):
        mount_point = self.directory / name
        if name not in self.mounts:
            mount_point.mkdir()
        host = self.client_hosts[int(name.removeprefix("mount"))]
        self.mounts[name] = self.start_process(
            host, name, self.program, "mount", self.addresses, mount_point, *arguments
        )
        wait_until(lambda: is_mount_serving(mount_point))

    def get_library_host(self, worker_index):
        host_index = (worker_index - MOUNT_COUNT * WORKERS_PER_MOUNT) // LIBRARY_CLIENTS_PER_HOST
        is_client_host = 0 <= host_index < CLIENT_HOST_COUNT
        return self.client_hosts[host_index] if is_client_host else self.network.hub

    def list_clients(self, host):
        """Returns the names of the clients on one of `client_hosts`."""
        indexes = [index for index in self.workers if self.get_library_host(index) is host]
        names = [self.worker_settings[index]["client"] for index in indexes]
        return [f"mount{self.client_hosts.index(host)}", *names]

    def list_worker_volumes(self, index):
        """Each of the last workers uses one volume, so no other group's outage may delay it."""
        volume_index = self.options.worker_count - 1 - index
        return self.volumes[volume_index : volume_index + 1] or self.volumes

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
            "volumes": self.list_worker_volumes(index),
            "worker_count": self.options.worker_count,
            "think_seconds": 0.03 * len(self.volumes),
            "seed": self.options.seed,
            "output_directory": str(self.directory),
        }
        script = pathlib.Path(__file__).with_name("worker.py")
        self.workers[index] = self.start_process(
            self.get_library_host(index), "workers", sys.executable, script, json.dumps(settings)
        )

    def stop_processes(self):
        for process in [*self.workers.values(), *self.mounts.values()]:
            process.kill()
        for process in [*self.mounts.values(), *self.workers.values()]:
            process.wait()
        for name in self.mounts:
            subprocess.run(["umount", "--lazy", self.directory / name])
        self.stop_event.set()
        if self.server:
            self.server.kill()
            self.server.wait()
        for supervisor in self.supervisors:
            while supervisor.is_alive():
                for process in list(self.supervised_processes.values()):
                    process.kill()
                supervisor.join(0.05)
        self.network.remove_hosts()
