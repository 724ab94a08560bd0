"""Starts etcd, replica groups and mounts as separate processes on loopback."""

import json
import pathlib
import secrets
import signal
import subprocess

import common
from common import IS_CONTROL, PROGRAM, BackgroundCall, wait_until  # noqa: F401

GROUP_SECRET = secrets.token_hex(32)
ETCD_URL = "http://127.0.0.1:2379"
BUILD_DIRECTORY = pathlib.Path(common.BUILD_DIRECTORY)


def run_program(*arguments, timeout_seconds=70):
    return common.run_rangefs(*arguments, timeout=timeout_seconds)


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
        self.program = group.cluster.initial_program
        self.process = None
        self.process_gid = group.cluster.allocate_gid()

    def start_server(self):
        cluster = self.group.cluster
        self.process = cluster.start_process(
            f"{self.group.name}-{self.name}",
            [
                self.program,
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
        lines = [f'name = "{self.name}"', 'secret_file = "group.key"', common.PRIMARY_LEASE_SETTING]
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


class Cluster(common.Workspace):
    """The first of `group_names` is the root group."""

    def __init__(self, group_names, serve_arguments=(), initial_program=PROGRAM):
        super().__init__()
        self.initial_program = initial_program
        self.directory = pathlib.Path(self.directory)
        self.serve_arguments = list(serve_arguments)
        self.last_gid = 41000
        self.root_name = group_names[0]
        self.groups = {name: Group(self, name, index) for index, name in enumerate(group_names, 1)}
        self.root = self.groups[self.root_name]

    def allocate_gid(self):
        """Each process has its own group ID, by which packet filter rules select it."""
        self.last_gid += 1
        return self.last_gid

    def start_process(self, log_name, command, **options):
        return self.spawn_process(command, log_name, **options)

    def start_etcd(self):
        self.etcd = self.spawn_etcd(ETCD_URL)

    def stop_etcd(self):
        self.etcd.kill()
        self.etcd.wait()

    def run_etcdctl(self, *arguments):
        command = ["etcdctl", "--command-timeout=60s", "--dial-timeout=60s", *arguments]
        return subprocess.check_output(command, env={"ETCDCTL_API": "3"})

    def read_fences(self):
        key = f"/rangefs/client-fences/{self.root_name}"
        return json.loads(self.run_etcdctl("get", "--print-value-only", key) or "{}")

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
        source = self.root.get_addresses() + (f":{subdirectory}" if subdirectory else "")
        return self.directory / name, self.spawn_mount(source, name, arguments, group=gid)

    def start_agent(self, name, gid=None):
        return Agent(self, name, gid)


class Agent(common.Agent):
    """Gives each result as text: the `repr` of a value, or "error", the type and the message."""

    def __init__(self, cluster, name, gid):
        super().__init__(cluster, log_name=name, group=gid)
        self.run_source(f"addresses = {cluster.root.get_addresses().split(',')!r}")

    def start_source(self, source):
        def receive_text():
            status, text, _ = self.read_reply(None)
            return text if status == "ok" else f"error {status}: {text}"

        self.send_source(source)
        return BackgroundCall(receive_text)

    def try_source(self, source, timeout_seconds=20):
        return str(self.start_source(source).wait_for_result(timeout_seconds))

    def run_source(self, source, timeout_seconds=30):
        return self.check_source(source, timeout_seconds).text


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


def run_scenario(scenario, group_names, serve_arguments=(), shares_secret=True, program=PROGRAM):
    """`scenario(cluster)` returns (is_correct, expected, actual)."""
    cluster = Cluster(group_names, serve_arguments, program)
    for group in [] if shares_secret else cluster.groups.values():
        (group.directory / "group.key").write_text(secrets.token_hex(32))

    def run_on_cluster():
        cluster.start_cluster()
        return scenario(cluster)

    common.report_scenario(run_on_cluster, cluster)
