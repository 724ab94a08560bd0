"""Starts etcd, replica groups and mounts as separate processes on loopback."""

import json
import os
import pathlib
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

BUILD_DIRECTORY = pathlib.Path(os.environ["RANGEFS_BUILD_DIRECTORY"])
PROGRAM = str(BUILD_DIRECTORY / "rangefs")
GROUP_SECRET = secrets.token_hex(32)
ETCD_URL = "http://127.0.0.1:2379"
IS_CONTROL = "--control" in sys.argv
sys.path.insert(0, str(BUILD_DIRECTORY / "python"))


def wait_until(predicate, timeout_seconds=40):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate.__qualname__} was false for {timeout_seconds} s")
        time.sleep(0.05)
    return result


def run_program(*arguments, timeout_seconds=70):
    return subprocess.run(
        [PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_seconds
    )


class BackgroundCall:
    """Runs `function` on a daemon thread. `result` is its value or its exception."""

    def __init__(self, function):
        self.result = "no result (the call has not returned)"
        self.duration_seconds = None
        self.thread = threading.Thread(target=self.run_function, args=(function,), daemon=True)
        self.thread.start()

    def run_function(self, function):
        start_time = time.monotonic()
        try:
            self.result = function()
        except Exception as error:
            self.result = error
        self.duration_seconds = time.monotonic() - start_time

    def wait_for_result(self, timeout_seconds):
        self.thread.join(timeout_seconds)
        return self.result

    def is_finished(self):
        return not self.thread.is_alive()


class Member:
    def __init__(self, group, name, host):
        self.group = group
        self.name = name
        self.host = host
        self.data_directory = group.directory / name
        self.settings_path = group.directory / f"{name}.toml"
        self.settings_path.write_text("")
        self.extra_arguments = []
        self.monitor_host = None
        self.process = None
        self.process_gid = group.cluster.allocate_gid()

    def start_server(self):
        cluster = self.group.cluster
        self.process = cluster.start_process(
            f"{self.group.name}-{self.name}",
            [
                PROGRAM,
                "serve",
                f"--config={self.settings_path}",
                f"--data-dir={self.data_directory}",
                f"--listen={self.host}:2049",
                f"--monitor={self.monitor_host or self.host}:9249",
                f"--group-config={self.group.config_path}",
                f"--node={self.name}",
                "--threads=1",
                "--log-size-mib=16",
                *cluster.serve_arguments,
                *self.extra_arguments,
            ],
            group=self.process_gid,
        )

    def stop_server(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait(30)

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def run_admin(self, *arguments, timeout_seconds=30):
        return run_program(
            "admin", "--data-dir", self.data_directory, *arguments, timeout_seconds=timeout_seconds
        )


class Group:
    def __init__(self, cluster, name, index):
        self.cluster = cluster
        self.name = name
        self.subnet = f"127.0.{index}.0/24"
        self.directory = cluster.directory / name
        self.directory.mkdir()
        self.config_path = self.directory / "group.toml"
        (self.directory / "group.key").touch(0o600)
        (self.directory / "group.key").write_text(GROUP_SECRET)
        self.members = [
            Member(self, member_name, f"127.0.{index}.{number}")
            for number, member_name in enumerate("abc", 1)
        ]
        self.write_config()

    def write_config(self):
        lines = [f'name = "{self.name}"', 'secret_file = "group.key"']
        lines += [
            f'root_group = "{self.cluster.root_name}"',
            "[etcd]",
            f'endpoints = ["{ETCD_URL}"]',
        ]
        for member in self.members:
            lines += ["[[member]]", f'name = "{member.name}"', f'address = "{member.host}"']
        self.config_path.write_text("\n".join(lines) + "\n")

    def get_addresses(self):
        return ",".join(f"{member.host}:2049" for member in self.members)

    def start_members(self):
        for member in self.members:
            member.start_server()

    def stop_members(self, signal_number=signal.SIGKILL):
        for member in self.members:
            member.process.send_signal(signal_number)
        for member in self.members:
            member.process.wait(30)

    def find_primary(self, in_sync_count=0):
        for member in filter(Member.is_running, self.members):
            try:
                result = member.run_admin("--json", "group", timeout_seconds=2)
            except subprocess.TimeoutExpired:
                continue
            status = json.loads(result.stdout) if result.stdout.startswith("{") else {}
            if status.get("serving"):
                peers = status["members"]
                if (
                    sum(bool(peer["in_sync"] and peer["reachable"]) for peer in peers)
                    >= in_sync_count
                ):
                    return member
        return None

    def wait_for_primary(self, in_sync_count=None):
        count = len(self.members) if in_sync_count is None else in_sync_count
        return wait_until(lambda: self.find_primary(count))

    def move_primary(self, member):
        def is_primary():
            primary = self.wait_for_primary()
            if primary is not member:
                primary.run_admin("switchover", "--to", member.name)
            return primary is member

        wait_until(is_primary)


class Cluster:
    """The first of `group_names` is the root group."""

    def __init__(self, group_names, serve_arguments=()):
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="rangefs-cluster-"))
        self.directory.chmod(0o755)
        self.serve_arguments = list(serve_arguments)
        self.processes = []
        self.mount_points = []
        self.other_pids = []  # Mount processes that this cluster's servers have started.
        self.last_gid = 41000
        self.root_name = group_names[0]
        self.groups = {name: Group(self, name, index) for index, name in enumerate(group_names, 1)}
        self.root = self.groups[self.root_name]

    def allocate_gid(self):
        """Each process has its own group ID, by which packet filter rules select it."""
        self.last_gid += 1
        return self.last_gid

    def start_process(self, log_name, command, **options):
        with open(self.directory / f"{log_name}.log", "a") as log:
            process = subprocess.Popen(command, **{"stdout": log, "stderr": log, **options})
        self.processes.append(process)
        return process

    def start_etcd(self):
        self.etcd = self.start_process(
            "etcd",
            [
                "etcd",
                f"--data-dir={self.directory / 'etcd'}",
                f"--listen-client-urls={ETCD_URL}",
                f"--advertise-client-urls={ETCD_URL}",
                "--listen-peer-urls=http://127.0.0.1:2380",
                "--heartbeat-interval=25",
                "--election-timeout=250",
            ],
            env={**os.environ, "GOMAXPROCS": "2"},
        )

    def stop_etcd(self):
        self.etcd.kill()
        self.etcd.wait()

    def start_cluster(self):
        self.start_etcd()
        for group in self.groups.values():
            group.start_members()
        for group in self.groups.values():
            group.wait_for_primary()

    def run_cluster_command(self, *arguments):
        return run_program("cluster", *arguments, f"--group-config={self.root.config_path}")

    def add_volume(self, path, group_name, *arguments):
        def run_add_volume():
            result = self.run_cluster_command(
                "add-volume", path, f"--group={group_name}", *arguments
            )
            return "has not joined" not in result.stderr and result

        result = wait_until(run_add_volume)
        if result.returncode != 0:
            raise RuntimeError(f"add-volume path={path} failed: {result.stderr}")
        return result.stdout.strip()

    def connect_client(self, **options):
        import rangefs

        return rangefs.Client(self.root.get_addresses().split(","), **options)

    def start_mount(self, name, *arguments, subdirectory="", gid=None):
        """Returns the mount point and the mount's process."""
        mount_point = self.directory / name
        if mount_point not in self.mount_points:
            mount_point.mkdir()
            self.mount_points.append(mount_point)
        source = self.root.get_addresses() + (f":{subdirectory}" if subdirectory else "")
        process = self.start_process(
            name, [PROGRAM, "mount", source, str(mount_point), *arguments], group=gid
        )
        wait_until(lambda: f" {mount_point} " in pathlib.Path("/proc/self/mounts").read_text())
        return mount_point, process

    def start_agent(self, name, gid=None):
        return Agent(self, name, gid)

    def stop_cluster(self):
        for process in reversed(self.processes):
            process.kill()
        for pid in self.other_pids:
            os.kill(pid, signal.SIGKILL)
        for mount_point in self.mount_points:
            subprocess.run(["umount", "-c", "--lazy", mount_point], capture_output=True, timeout=10)
        for process in self.processes:
            try:
                process.wait(10)
            except subprocess.TimeoutExpired:
                print(f"pid={process.pid} did not exit", file=sys.stderr)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for log_path in self.directory.glob("*.log"):
                shutil.copy(log_path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)


AGENT_SOURCE = """
import errno, fcntl, json, mmap, os, struct, sys, threading, time
import rangefs
for line in sys.stdin:
    source = json.loads(line)
    try:
        try:
            code = compile(source, "agent", "eval")
        except SyntaxError:
            code = compile(source, "agent", "exec")
        result = repr(eval(code, globals()))
    except Exception as error:
        result = f"error {type(error).__name__}: {error}"
    print(json.dumps(result), flush=True)
"""


class Agent:
    """A client process that evaluates Python source and returns the `repr` of the result."""

    def __init__(self, cluster, name, gid):
        self.process = cluster.start_process(
            name,
            [sys.executable, "-B", "-c", AGENT_SOURCE],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            group=gid,
            env={**os.environ, "PYTHONPATH": str(BUILD_DIRECTORY / "python")},
        )
        self.run_source(f"addresses = {cluster.root.get_addresses().split(',')!r}")

    def start_source(self, source):
        self.process.stdin.write(json.dumps(source) + "\n")
        self.process.stdin.flush()
        return BackgroundCall(lambda: json.loads(self.process.stdout.readline()))

    def try_source(self, source, timeout_seconds=20):
        return str(self.start_source(source).wait_for_result(timeout_seconds))

    def run_source(self, source, timeout_seconds=30):
        call = self.start_source(source)
        result = call.wait_for_result(timeout_seconds)
        if not call.is_finished() or not isinstance(result, str) or result.startswith("error "):
            raise RuntimeError(f"source={source!r} gave {result}")
        return result


def drop_packets(*rules, table_name="faults", priority=0):
    """Drops, in both directions, each TCP connection with a packet that matches one of the nft
    `rules`.

    The connection is recorded because a closed socket no longer matches `meta skgid`.
    """
    flow = "ip saddr . tcp sport . ip daddr . tcp dport"
    lines = [
        f"table inet {table_name} {{",
        (
            "set flows { type ipv4_addr . inet_service . ipv4_addr . inet_service; flags dynamic;"
            " size 65535; }"
        ),
        "chain output {",
        f"type filter hook output priority {priority}",
        *(f"{rule} add @flows {{ {flow} }}" for rule in rules),
        f"{flow} @flows drop",
        "ip daddr . tcp dport . ip saddr . tcp sport @flows drop",
        "}",
        "}",
    ]
    subprocess.run(
        ["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True, timeout=10
    )


def restore_packets(table_name="faults"):
    subprocess.run(["nft", "delete", "table", "inet", table_name], check=True, timeout=10)


def run_scenario(scenario, group_names, serve_arguments=()):
    """`scenario(cluster)` returns (is_correct, expected, actual). Exits with 0, 1 or 2."""
    cluster = Cluster(group_names, serve_arguments)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    outcome = None
    try:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True, timeout=10)
        cluster.start_cluster()
        outcome = scenario(cluster)
    except BaseException:
        traceback.print_exc()
    cluster.stop_cluster()
    if outcome:
        print(f"expected: {outcome[1]}\nactual:   {outcome[2]}")
    sys.stdout.flush()
    os._exit(2 if outcome is None else 0 if outcome[0] else 1)
