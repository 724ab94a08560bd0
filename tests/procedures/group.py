"""A replica group and its etcd, operated only by the commands and files of the manual."""

import base64
import itertools
import json
import secrets
import shutil
import subprocess
import time
import urllib.request

TIMEOUT_SECONDS = 60
ETCD_URL = "http://127.0.0.1:2379"


def wait_until(predicate, description, timeout_seconds=TIMEOUT_SECONDS):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timed out waiting for {description}"
        time.sleep(0.05)
    return result


def get_address(member):
    return f"127.0.1.{member}"


class Group:
    """Members are numbers, which are never reused."""

    def __init__(self, program, directory):
        self.program = program
        self.directory = directory
        self.member_numbers = itertools.count(1)
        self.members = [next(self.member_numbers) for _ in range(3)]
        self.processes = {}
        (directory / "group.key").touch(0o600)
        (directory / "group.key").write_text(secrets.token_hex(32))
        self.write_config()

    def write_config(self):
        lines = ["name = 'main'", "secret_file = 'group.key'", f"etcd.endpoints = ['{ETCD_URL}']"]
        # With the default, a brief stall of the host can replace the primary before a command.
        lines.append("primary_lease_milliseconds = 1000")
        for member in self.members:
            lines += ["[[member]]", f"name = 'm{member}'", f"address = '{get_address(member)}'"]
        (self.directory / "group.toml").write_text("\n".join(lines))

    def list_addresses(self):
        return list(map(get_address, self.members))

    def get_data_directory(self, member):
        return self.directory / f"m{member}"

    def get_settings_path(self, member):
        return self.directory / f"m{member}.toml"

    def start_process(self, name, *command):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_empty_etcd(self):
        shutil.rmtree(self.directory / "etcd", ignore_errors=True)
        options = [f"--{kind}-client-urls={ETCD_URL}" for kind in ("listen", "advertise")]
        options += ["--heartbeat-interval=20", "--election-timeout=100"]
        self.start_process("etcd", "etcd", f"--data-dir={self.directory}/etcd", *options)

    def delete_etcd_key(self):
        key = base64.b64encode(b"/rangefs/groups/main").decode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        request = json.dumps({"key": key}).encode()
        with opener.open(f"{ETCD_URL}/v3/kv/deleterange", request, TIMEOUT_SECONDS) as response:
            assert json.load(response)["deleted"] == "1"

    def start_server(self, member, *options):
        self.start_process(
            member,
            *(self.program, "serve", f"--data-dir={self.get_data_directory(member)}"),
            *(f"--listen={get_address(member)}:2049", "--no-root-squash", "--threads=2"),
            *("--log-size-mib=16", *options),
        )

    def start_members(self, *members, options=()):
        for member in members:
            self.get_settings_path(member).touch()
            self.start_server(
                member,
                f"--config={self.get_settings_path(member)}",
                f"--group-config={self.directory}/group.toml",
                f"--node=m{member}",
                *options,
            )

    def stop_member(self, member):
        self.processes[member].terminate()
        assert self.processes[member].wait(TIMEOUT_SECONDS) == 0, f"m{member} failed"
        del self.processes[member]

    def kill_processes(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def run_command(self, member, *arguments):
        command = [self.program, *arguments, f"--data-dir={self.get_data_directory(member)}"]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def check_command(self, member, *arguments):
        result = self.run_command(member, *arguments)
        assert result.returncode == 0, result

    def get_state(self, member):
        return json.loads(self.run_command(member, "admin", "--json", "status").stdout).get("state")

    def wait_for_primary(self):
        """Returns the primary, once every running member is in sync."""

        def find_primary():
            running = [member for member in self.members if member in self.processes]
            for member in running:
                assert self.processes[member].poll() is None, f"m{member} has exited"
                status = json.loads(self.run_command(member, "admin", "--json", "group").stdout)
                peers = status["members"] if status.get("serving") else []
                names = {peer["name"] for peer in peers if peer["in_sync"] and peer["reachable"]}
                if names.issuperset(f"m{other}" for other in running):
                    return member
            return None

        return wait_until(find_primary, "a primary with all running members in sync")

    def move_primary(self, member):
        def is_moved():
            primary = self.wait_for_primary()
            if primary != member:
                self.run_command(primary, "admin", "switchover", f"--to=m{member}")
            return primary == member

        wait_until(is_moved, f"the switchover to m{member}")

    def restart_members(self, *members, options=()):
        for member in members:
            self.stop_member(member)
            self.start_members(member, options=options)
            self.wait_for_primary()
