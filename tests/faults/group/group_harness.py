"""Runs etcd and the members of a replica group as separate processes on loopback.

The working directory is a product checkout. The caller provides private network and mount
namespaces. Each member has its own group ID, by which nftables rules identify its connections.

A group has its program's default commit rule, unless a script gets --commit-majority or
--commit-all. The default of 0.5.0 is a majority.
"""

import json
import math
import os
import pathlib
import secrets
import shutil
import signal
import subprocess
import sys
import time

import common
import rangefs
from common import IS_CONTROL, PROGRAM, HarnessError, poll_until  # noqa: F401

# A finalizer would wait without a timeout for a group that does not serve.
rangefs.File.__del__ = rangefs.Client.__del__ = lambda self: None

PREVIOUS_BUILD = common.get_build_directory("0.5.0")
PREVIOUS_PROGRAM = common.get_program("0.5.0")
ETCD_ADDRESS = "127.0.1.100"
ETCD_URL = f"http://{ETCD_ADDRESS}:2379"
BASE_GROUP_ID = 61000
COMMITS_ON_MAJORITY = "--commit-majority" in sys.argv
RECORD_SIZE = 4096
STATE_KEY = "/rangefs/groups/main"
FIXTURE_DIRECTORY = pathlib.Path(__file__).resolve().with_name("fixtures")


def get_index(name):
    """Returns the index of a member. "client" has 0, the mark of an unmarked connection."""
    return {"client": 0, "etcd": 100}.get(name, ord(name[0]) - ord("a") + 1)


def get_address(name):
    return f"127.0.1.{get_index(name)}"


def wait_until(predicate, description, timeout=40):
    return common.wait_until(predicate, timeout, description)


def call_with_timeout(function, timeout):
    """Returns the result of `function`, its OSError, or a TimeoutError after `timeout` seconds."""
    call = common.BackgroundCall(function)
    call.wait_for_result(timeout)
    if not call.is_finished():
        return TimeoutError(f"no result within {timeout} s")
    if isinstance(call.result, Exception) and not isinstance(call.result, OSError):
        raise call.result
    return call.result


def make_record(text):
    return text.encode().ljust(RECORD_SIZE, b".")


def make_fixture_ledger():
    """Returns the contents of the file "ledger" in each fixture."""
    return b"".join(make_record(f"record {index}") for index in range(1024))


def parse_record(data):
    return data.rstrip(b".").decode(errors="replace")[:80]


class Group(common.Workspace):
    def __init__(self):
        super().__init__()
        self.directory = pathlib.Path(self.directory)
        self.members = []
        self.processes = {}
        self.serve_options = []
        self.group_settings = [common.PRIMARY_LEASE_SETTING]
        self.log_size_mib = 16
        (self.directory / "group.key").touch(0o600)
        (self.directory / "group.key").write_text(secrets.token_hex(32))
        marks = "".join(
            f"meta skgid {BASE_GROUP_ID + index} ct state new ct mark set {index}\n"
            for index in range(1, 27)
        )
        self.run_nft(
            "table ip faults {\nchain marks { type filter hook output priority 0;\n"
            + marks
            + "}\nchain drops { type filter hook input priority 0; }\n}\n"
        )

    def use_default_timing(self):
        self.group_settings = []

    @staticmethod
    def run_nft(script):
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True, timeout=20)

    def drop_packets(self, senders, receivers, condition=""):
        """Drops packets in one direction. A name is a member, "etcd" or "client"."""
        rules = ""
        for sender in senders:
            for receiver in receivers:
                for match in (
                    f"{get_index(sender)} ct direction original ip daddr {get_address(receiver)}",
                    f"{get_index(receiver)} ct direction reply ip saddr {get_address(sender)}",
                ):
                    rules += f"add rule ip faults drops ct mark {match} {condition} drop\n"
        self.run_nft(rules)

    def partition_network(self, first_names, second_names):
        self.drop_packets(first_names, second_names)
        self.drop_packets(second_names, first_names)

    def restore_network(self):
        self.run_nft("flush chain ip faults drops\n")

    def write_config(self, members):
        self.members = list(members)
        lines = ["name = 'main'", "secret_file = 'group.key'", *self.group_settings]
        if COMMITS_ON_MAJORITY:
            lines.append("commit = 'majority'")
        elif "--commit-all" in sys.argv:
            lines.append("commit = 'all'")
        lines.append(f"etcd.endpoints = ['{ETCD_URL}']")
        for name in self.members:
            lines += ["[[member]]", f"name = '{name}'", f"address = '{get_address(name)}'"]
        (self.directory / "group.toml").write_text("\n".join(lines))

    def start_process(self, name, command, **options):
        self.processes[name] = self.spawn_process(command, name, **options)

    def run_etcdctl(self, *arguments):
        return subprocess.run(
            [shutil.which("etcdctl"), f"--endpoints={ETCD_URL}", *arguments],
            capture_output=True,
            text=True,
            timeout=20,
            env={"ETCDCTL_API": "3"},
        )

    def start_etcd(self):
        self.processes["etcd"] = self.spawn_etcd(ETCD_URL)
        wait_until(lambda: self.run_etcdctl("get", "key").returncode == 0, "etcd")

    def delete_etcd_key(self):
        if self.run_etcdctl("del", STATE_KEY).stdout.strip() != "1":
            raise HarnessError(f"etcdctl did not delete {STATE_KEY}")

    def load_fixture(self, version):
        """Starts etcd, with the stopped members a, b and c that create_member_fixture.py saved."""
        command = ["tar", "-xf", FIXTURE_DIRECTORY / f"{version}.tar.xz", "-C", self.directory]
        subprocess.run(command, check=True, timeout=60)
        self.write_config("abc")
        self.start_etcd()
        state = (self.directory / "state.json").read_text()
        self.run_etcdctl("put", STATE_KEY, state).check_returncode()

    def start_members(self, names, program=PROGRAM, is_single_server=False, wrapper=()):
        for name in names:
            command = [program, "serve", f"--data-dir={self.directory / name}", "--threads=2"]
            command += [f"--listen={get_address(name)}:2049", *self.serve_options]
            if self.log_size_mib:
                command.append(f"--log-size-mib={self.log_size_mib}")
            if not is_single_server:
                command += [f"--group-config={self.directory}/group.toml", f"--node={name}"]
            environment = dict(os.environ)
            if (self.directory / "shim.so").exists():
                environment["LD_PRELOAD"] = f"{self.directory}/shim.so"
                environment["DISK_FAULT_FILE"] = f"{self.directory}/{name}.fault"
                environment["DISK_FAULT_DIRECTORY"] = f"{self.directory}/{name}"
            self.start_process(
                name, [*wrapper, *command], group=BASE_GROUP_ID + get_index(name), env=environment
            )

    def enable_disk_faults(self):
        source_path = pathlib.Path(__file__).with_name("disk_fault_shim.c")
        command = ["gcc", "-shared", "-fPIC", "-o", self.directory / "shim.so", source_path]
        subprocess.run(command, check=True, timeout=60)

    def set_disk_fault(self, name, fault):
        """`fault` is as in disk_fault_shim.c, or None."""
        path = self.directory / f"{name}.fault"
        path.write_text(fault) if fault else path.unlink(missing_ok=True)

    def start_group(self, members, primary="a"):
        self.write_config(members)
        self.start_etcd()
        self.start_members(members)
        self.move_primary(primary)

    def send_signal(self, names, signal_number):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def kill_processes(self, names):
        self.send_signal(names, signal.SIGSTOP)
        self.send_signal(names, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait(60)

    def stop_members(self, names):
        for name in names:
            self.processes[name].terminate()
            self.processes[name].wait(30)
            del self.processes[name]

    def delete_data(self, names):
        for name in names:
            shutil.rmtree(self.directory / name)

    def copy_data(self, source_name, target_name):
        source, target = self.directory / source_name, self.directory / target_name
        shutil.rmtree(target, ignore_errors=True)
        target.mkdir()
        shutil.copymode(source, target)
        # A running member replaces its JSON files by a rename, which makes `cp` fail.
        for path in source.glob("*.json"):
            shutil.copy2(path, target)
        paths = [path for path in source.iterdir() if ".json" not in path.suffixes]
        subprocess.run(["cp", "-a", "--sparse=always", *paths, target], check=True, timeout=60)

    def run_command(self, name, *arguments, timeout=60):
        command = [PROGRAM, *map(str, arguments), f"--data-dir={self.directory / name}"]
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", f"timeout of {timeout} s")

    def check_command(self, name, *arguments):
        if (result := self.run_command(name, *arguments)).returncode != 0:
            raise HarnessError(f"command failed: {result}")
        return result

    def get_status(self, name):
        result = self.run_command(name, "admin", "--json", "group", timeout=2)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def find_primary(self, in_sync=(), candidates=None, max_lag_seconds=math.inf):
        """Returns the serving member, if all of `in_sync` are reachable and in sync."""
        for name in candidates or self.list_running_members():
            status = self.get_status(name)
            if status.get("serving"):
                if set(in_sync) <= {
                    member["name"]
                    for member in status["members"]
                    if member["in_sync"] and member["reachable"]
                    if (member.get("lag_milliseconds") or 0) <= 1000 * max_lag_seconds
                }:
                    return name
        return None

    def list_running_members(self):
        return [name for name in self.processes if len(name) == 1]

    def wait_for_primary(self, in_sync=None, timeout=40):
        """Afterwards, all of `in_sync` have the writes that were acknowledged before this call."""
        start_time = time.monotonic()
        in_sync = self.list_running_members() if in_sync is None else in_sync
        description = f"a primary with {list(in_sync)} in sync"
        return wait_until(
            lambda: self.find_primary(in_sync, in_sync, time.monotonic() - start_time),
            description,
            timeout,
        )

    def commits_without(self, primary, name):
        """Returns whether `primary` serves, and member `name` is no voter."""
        status = self.get_status(primary)
        return status.get("serving") and not any(
            member["name"] == name and member["voter"]
            for member in status["members"]
        )

    def get_member_status(self, reporter, name):
        members = self.get_status(reporter).get("members", [])
        return next((member for member in members if member["name"] == name), {})

    def move_primary(self, name):
        def is_moved():
            primary = self.wait_for_primary()
            if primary != name:
                self.run_command(primary, "admin", "switchover", f"--to={name}")
            return primary == name

        wait_until(is_moved, f"the switchover to {name}")

    def connect_client(self, names=None, **options):
        return rangefs.Client([get_address(name) for name in names or self.members], **options)

    def mount_export(self, name, members=None):
        addresses = ",".join(get_address(member) for member in members or self.members)
        self.processes[name] = self.spawn_mount(addresses, name)
        return self.directory / name

    def mount_tmpfs(self, name, size_mib):
        self.create_tmpfs(name, f"size={size_mib}m,mode=700")

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def describe_member(self, name):
        status = self.get_status(name)
        keys = ("epoch", "primary", "serving", "unavailability_reason")
        in_sync = [member["name"] for member in status.get("members", []) if member["in_sync"]]
        return f"{name}: { {key: status[key] for key in keys if key in status} } in_sync={in_sync}"

    def close(self):
        self.kill_host_mounts(self.directory.glob("?"))
        super().close()


def run_scenario(scenario, timeout=180):
    """`scenario(group)` returns (is_correct, expected, actual)."""
    group = Group()
    common.report_scenario(lambda: scenario(group), group, timeout)
