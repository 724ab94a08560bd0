"""Starts rangefs processes in a temporary directory, and ends them afterwards."""
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "upgrade"))
from release_fixtures import extract_fixture, extract_store, read_store_files  # noqa: E402, F401

IS_CONTROL = "--control" in sys.argv


class HarnessError(Exception):
    pass


def get_build_directory(version):
    """Returns the build directory of `version`: a release such as "0.4.0", or "current"."""
    if version == "current":
        return os.environ["RANGEFS_BUILD_DIRECTORY"]
    variable = "RANGEFS_" + version.replace(".", "_")
    if variable not in os.environ:
        raise HarnessError(f"the environment variable {variable} is not set")
    return os.path.join(os.environ[variable], "build")


def get_program(version="current"):
    return os.path.join(get_build_directory(version), "rangefs")


def wait_until(predicate, timeout=30, description="condition"):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        value = predicate()
        if value:
            return value
        time.sleep(0.05)
    raise HarnessError(f"timeout={timeout} s elapsed before: {description}")


def run_rangefs(*arguments, version="current", check=False, timeout=90, **options):
    result = subprocess.run(
        [get_program(version), *map(str, arguments)],
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        **options,
    )
    if check and result.returncode != 0:
        raise HarnessError(f"rangefs {arguments} exited with {result.returncode}: {result.stderr}")
    return result


class Workspace:
    def __init__(self):
        self.directory = tempfile.mkdtemp(prefix="rangefs-op-")
        os.chmod(self.directory, 0o755)
        self.processes = []
        self.mountpoints = []

    def get_path(self, *names):
        return os.path.join(self.directory, *names)

    def start_process(self, command, log_name, **options):
        with open(self.get_path(log_name), "ab") as log:
            options.setdefault("stdout", log)
            options.setdefault("stdin", subprocess.DEVNULL)
            process = subprocess.Popen(list(map(str, command)), stderr=log, **options)
        self.processes.append(process)
        return process

    def read_log(self, log_name):
        with open(self.get_path(log_name), errors="replace") as log:
            return log.read()

    def mount_tmpfs(self, name, size):
        path = self.get_path(name)
        os.makedirs(path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
        self.mountpoints.append(path)
        return path

    def start_mount(self, address, name="mnt", version="current", options=()):
        """Returns the mount point. `self.mount_processes[path]` is its process."""
        path = self.get_path(name)
        os.makedirs(path, exist_ok=True)
        process = self.start_process(
            [get_program(version), "mount", address, path, *options], name + ".log"
        )
        self.__dict__.setdefault("mount_processes", {})[path] = process
        self.mountpoints.append(path)
        wait_until(
            lambda: f" {path} " in open("/proc/self/mounts").read(), description=f"mount of {path}"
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

    def close(self):
        for process in reversed(self.processes):
            if process.poll() is None:
                process.kill()
        for path in reversed(self.mountpoints):
            subprocess.run(["umount", "-f", "-l", path], capture_output=True)
        for process in self.processes:
            try:
                process.wait(10)
            except subprocess.TimeoutExpired:
                print(f"process {process.pid} did not exit", file=sys.stderr)
        shutil.rmtree(self.directory, ignore_errors=True)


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
        self.etcd = self.workspace.start_process(
            [
                "etcd",
                "--data-dir",
                self.workspace.get_path("etcd"),
                "--listen-client-urls",
                "http://127.0.0.1:2379",
                "--advertise-client-urls",
                "http://127.0.0.1:2379",
                "--listen-peer-urls",
                "http://127.0.0.1:2380",
                "--initial-advertise-peer-urls",
                "http://127.0.0.1:2380",
                "--initial-cluster",
                "default=http://127.0.0.1:2380",
            ],
            "etcd.log",
        )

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


AGENT_SOURCE = """
import sys, rangefs
scope = {"rangefs": rangefs}
for line in sys.stdin:
    source = eval(line)
    try:
        try:
            code = compile(source, "<agent>", "eval")
        except SyntaxError:
            code = compile(source, "<agent>", "exec")
        print(repr(("ok", repr(eval(code, scope)))), flush=True)
    except Exception as error:
        print(repr((type(error).__name__, repr(str(error)))), flush=True)
"""


class Agent:
    """A Python process with the client library of `version`, which evaluates source text."""

    def __init__(self, workspace, version="current"):
        environment = dict(
            os.environ,
            PYTHONPATH=os.path.join(get_build_directory(version), "python"),
            PYTHONDONTWRITEBYTECODE="1",
        )
        self.process = workspace.start_process(
            [sys.executable, "-c", AGENT_SOURCE],
            "agent.log",
            env=environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def send_source(self, source):
        self.process.stdin.write(repr(source) + "\n")
        self.process.stdin.flush()

    def receive_result(self, timeout=30):
        """Returns ("ok", value), (exception name, message), or ("timeout", None)."""
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            return "timeout", None
        line = self.process.stdout.readline()
        if not line:
            return "exited", self.process.wait()
        status, text = eval(line)
        try:
            return status, eval(text)
        except Exception:
            return status, text

    def try_source(self, source, timeout=30):
        self.send_source(source)
        return self.receive_result(timeout)

    def run_source(self, source, timeout=30):
        status, value = self.try_source(source, timeout)
        if status != "ok":
            raise HarnessError(f"{source!r} failed: {status}: {value}")
        return value


def write_file(path, data):
    with open(path, "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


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
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    workspace = Workspace()
    try:
        is_correct, expected, actual = scenario(workspace)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        workspace.close()
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if is_correct else 1)
