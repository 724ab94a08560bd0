"""Starts rangefs processes in a temporary directory, and ends them afterwards."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import common
from common import (  # noqa: F401
    IS_CONTROL,
    Agent,
    HarnessError,
    get_build_directory,
    get_program,
    read_file,
    run_rangefs,
    write_file,
)

sys.path.append(str(Path(__file__).parents[2] / "upgrade"))
from release_fixtures import extract_fixture, extract_store, read_store_files  # noqa: E402, F401


def wait_until(predicate, timeout=30, description=None):
    return common.wait_until(predicate, timeout, description)


class Workspace(common.Workspace):
    def __init__(self):
        super().__init__()
        self.mount_processes = {}

    def start_process(self, command, log_name, **options):
        options.setdefault("stdin", subprocess.DEVNULL)
        return self.spawn_process(command, log_name.removesuffix(".log"), **options)

    def read_log(self, log_name):
        with open(self.get_path(log_name), errors="replace") as log:
            return log.read()

    def mount_tmpfs(self, name, size):
        return self.create_tmpfs(name, f"size={size}")

    def start_mount(self, address, name="mnt", version="current", options=()):
        """Returns the mount point. `self.mount_processes[path]` is its process."""
        path = self.get_path(name)
        self.mount_processes[path] = self.spawn_mount(
            address, name, options, [get_program(version)], stdin=subprocess.DEVNULL
        )
        return path

    def stop_mount(self, path):
        subprocess.run(["umount", "-l", path], capture_output=True)
        self.mountpoints.remove(path)
        process = self.mount_processes.pop(path)
        try:
            process.wait(5)
        except subprocess.TimeoutExpired:
            process.kill()


class Server:
    def __init__(
        self, workspace, name="data", port=2049, version="current", options=(), data_directory=None
    ):
        self.workspace, self.name, self.version, self.options = (
            workspace,
            name,
            version,
            list(options),
        )
        self.data_directory = data_directory or workspace.get_path(name)
        self.address = f"127.0.0.1:{port}"
        self.process = None

    def start(self, version=None, waits=True, **process_options):
        self.version = version or self.version
        log_options = [] if "--log-size-mib" in self.options else ["--log-size-mib", "32"]
        self.process = self.workspace.start_process(
            [
                get_program(self.version),
                "serve",
                "--data-dir",
                self.data_directory,
                "--listen",
                self.address,
                "--threads",
                "2",
                *log_options,
                *self.options,
            ],
            self.name + ".log",
            **process_options,
        )
        if waits:
            wait_until(self.check_serving, description=f"start of server {self.name}")
        return self

    def check_serving(self):
        if self.process.poll() is not None:
            raise HarnessError(f"server {self.name} exited: {self.read_log()[-1500:]}")
        return (self.call_admin("status") or {}).get("state") in ("serving", "grace")

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        return self.process.wait(60)

    def read_log(self):
        return self.workspace.read_log(self.name + ".log")

    def run_command(self, *arguments, version=None, **options):
        return run_rangefs(
            *arguments,
            "--data-dir",
            self.data_directory,
            version=version or self.version,
            **options,
        )

    def call_admin(self, *arguments):
        """Returns the JSON result of an administration command, or None if it printed none."""
        try:
            return json.loads(self.run_command("admin", *arguments, "--json").stdout)
        except ValueError:
            return None


class Group:
    """A replica group with one member for each letter of `names`. `start` also starts an etcd."""

    def __init__(
        self,
        workspace,
        version="current",
        options=(),
        names="abc",
        settings="",
        group_name="main",
        port_offset=0,
    ):
        self.workspace = workspace
        self.config_path = workspace.get_path(group_name + ".toml")
        with open(
            os.open(workspace.get_path(group_name + ".key"), os.O_WRONLY | os.O_CREAT, 0o600), "w"
        ) as key:
            key.write(os.urandom(32).hex())
        text = (
            f'name = "{group_name}"\nsecret_file = "{group_name}.key"\n{settings}\n'
            f"{common.PRIMARY_LEASE_SETTING}\n"
            '[etcd]\nendpoints = ["http://127.0.0.1:2379"]\n'
        )
        self.members = []
        for index, name in enumerate(names, port_offset):
            text += (
                f'[[member]]\nname = "{name}"\naddress = "127.0.0.1:{3050 + index}"\n'
                f'nfs_address = "127.0.0.1:{2049 + index}"\n'
            )
            self.members.append(
                Server(
                    workspace,
                    name,
                    2049 + index,
                    version,
                    ["--group-config", self.config_path, "--node", name, *options],
                )
            )
        write_file(self.config_path, text.encode())
        self.address = ",".join(member.address for member in self.members)

    def start_etcd(self):
        self.etcd = self.workspace.spawn_etcd()

    def start(self):
        self.start_etcd()
        return self.start_members()

    def start_members(self):
        for member in self.members:
            member.start(waits=False)
        self.wait_in_sync()
        return self

    def find_primary(self, in_sync_count=0):
        for member in self.members:
            if member.process.poll() is None:
                status = member.call_admin("group") or {}
                if (
                    status.get("serving")
                    and sum(row["in_sync"] and row["reachable"] for row in status["members"])
                    >= in_sync_count
                ):
                    if (member.call_admin("status") or {}).get("state") in ("serving", "grace"):
                        return member
        return None

    def wait_in_sync(self, timeout=60):
        return wait_until(
            lambda: self.find_primary(len(self.members)), timeout, "all members are in sync"
        )


def flip_bit(path, pattern):
    """Flips one bit in each occurrence of `pattern` in the file. Returns their number."""
    data = read_file(path)
    count, offset = 0, data.find(pattern)
    with open(path, "r+b") as file:
        while offset >= 0:
            file.seek(offset)
            file.write(bytes([data[offset] ^ 1]))
            count, offset = count + 1, data.find(pattern, offset + len(pattern))
        file.flush()
        os.fsync(file.fileno())
    return count


def damage_backup_frame(path, pattern):
    """Damages the frame that has `pattern` beyond what its parity repairs."""
    parity_size = 8192
    offset = read_file(path).find(pattern)
    if offset < 0:
        raise HarnessError(f"the backup does not have pattern={pattern}")
    with open(path, "r+b") as file:
        # The parity follows the data, so both are in one frame. The errors cancel out in it.
        for byte_offset in (offset, offset + parity_size):
            byte = os.pread(file.fileno(), 1, byte_offset)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1]), byte_offset)


def damage_index_nodes(path, child_count=None):
    """Flips a bit in each index node of the pool, or in those with `child_count` children. Returns
    their number.
    """
    pool, count = read_file(path), 0
    with open(path, "r+b") as file:
        for offset in range(0, len(pool), 4096):
            block = pool[offset : offset + 4096]
            addresses = [
                int.from_bytes(block[start : start + 8], "big") for start in range(0, 4096, 24)
            ]
            if 0 < max(addresses) < 1 << 32 and child_count in (None, sum(map(bool, addresses))):
                file.seek(offset + 100)
                file.write(bytes([block[100] ^ 1]))
                count += 1
    return count


def run_scenario(scenario):
    """`scenario(workspace)` returns (is_correct, expected, actual)."""
    workspace = Workspace()
    common.report_scenario(lambda: scenario(workspace), workspace)
