"""Starts a rangefs server, mounts and TCP proxies as separate processes in a temporary directory.
"""

import contextlib
import errno
import fcntl
import os
import re
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback

PROGRAM = os.path.join(os.environ["RANGEFS_BUILD_DIRECTORY"], "rangefs")
SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
IS_CONTROL = "--control" in sys.argv
# A `prefix` for a mount that cannot trace its callers: they are outside its PID namespace.
UNTRACEABLE_PREFIX = ("unshare", "--pid", "--fork", "--kill-child")


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not true after timeout={timeout} s")
        time.sleep(0.02)


def find_free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def is_mounted(path):
    with open("/proc/self/mounts") as mounts:
        return any(line.split()[1] == path for line in mounts)


def set_lock(descriptor, lock_type, offset=0, length=0, command=fcntl.F_SETLKW):
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi", lock_type, 0, offset, length, 0))


@contextlib.contextmanager
def hold_lock(descriptor, offset=0, length=0, lock_type=fcntl.F_WRLCK):
    set_lock(descriptor, lock_type, offset, length)
    yield
    set_lock(descriptor, fcntl.F_UNLCK, offset, length)


def write_file(path, data):
    with open(path, "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


class Mount:
    def __init__(self, path, process, port):
        self.path, self.process, self.port = path, process, port

    def __truediv__(self, name):
        return os.path.join(self.path, name)


class Deployment:
    """One server and its mounts. The server has default settings, apart from `server_options`,
    a small log and --no-root-squash, which lets the root user create the test files.
    `shared_mappings` gives all mounts that option."""

    def __init__(self, *server_options, disk_mib=None, squashes_root=False, shared_mappings=False):
        self.mount_options = ["-o", "shared_mappings"] if shared_mappings else []
        self.directory = tempfile.mkdtemp(prefix="rangefs-mount-")
        os.chmod(self.directory, 0o755)
        self.data_directory = os.path.join(self.directory, "data")
        self.server_options = [*server_options, *([] if squashes_root else ["--no-root-squash"])]
        self.disk_directory = os.path.join(self.directory, "disk") if disk_mib else None
        if disk_mib:
            os.mkdir(self.disk_directory)
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={disk_mib}m", "tmpfs", self.disk_directory],
                check=True,
            )
            self.data_directory = os.path.join(self.disk_directory, "data")
        self.port = find_free_port()
        self.processes = []
        self.mounts = []
        self.server = None

    def __enter__(self):
        self.start_server()
        return self

    def __exit__(self, *exception):
        for process in reversed(self.processes):
            if process.poll() is None:
                process.kill()
        for mount in self.mounts:
            subprocess.run(
                ["umount", "-c", "-f", "-l", mount.path], stderr=subprocess.DEVNULL, timeout=20
            )
        for process in self.processes:
            process.wait(20)
        if self.disk_directory:
            subprocess.run(["umount", "-l", self.disk_directory])
        if os.environ.get("SHOW_LOGS"):
            subprocess.run(f"tail -n 15 {self.directory}/*.log", shell=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, arguments, log_name=None, **options):
        if log_name:
            log = open(os.path.join(self.directory, log_name + ".log"), "ab")
            options.update(stdout=log, stderr=log)
        process = subprocess.Popen(arguments, **options)
        self.processes.append(process)
        return process

    def start_server(self):
        self.server = self.start_process(
            [
                PROGRAM,
                "serve",
                "--data-dir",
                self.data_directory,
                "--listen",
                f"127.0.0.1:{self.port}",
                "--log-size-mib",
                "64",
                "--threads",
                "2",
                *self.server_options,
            ],
            "server",
        )
        wait_until(lambda: is_listening(self.port), 30, "the server listens")

    def kill_server(self):
        self.server.kill()
        self.server.wait()

    def start_proxy(self, delay_seconds=0.0):
        """Returns the port of a proxy that delays each direction by `delay_seconds`."""
        port = find_free_port()
        process = self.start_process(
            [
                sys.executable,
                os.path.join(SCRIPT_DIRECTORY, "delay_proxy.py"),
                str(port),
                str(self.port),
                str(delay_seconds),
            ],
            "proxy",
        )
        wait_until(lambda: is_listening(port), 10, "the proxy listens")
        return port, process

    def start_mount(self, name, port=None, options=None, prefix=()):
        path = os.path.join(self.directory, name)
        os.makedirs(path, exist_ok=True)
        port = port or self.port
        process = self.start_process(
            [
                *prefix,
                PROGRAM,
                "mount",
                f"127.0.0.1:{port}",
                path,
                *(["-o", options] if options else []),
                *self.mount_options,
            ],
            name,
        )
        mount = Mount(path, process, port)
        self.mounts.append(mount)
        wait_until(lambda: is_mounted(path), 20, f"{name} is mounted")
        os.stat(path)
        return mount

    def fill_disk(self, mount):
        """Fills the server's file system, and writes through `mount` until the server refuses."""
        descriptor = os.open(mount / "filler", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
        ballast = os.open(os.path.join(self.disk_directory, "ballast"), os.O_WRONLY | os.O_CREAT)
        for target in (ballast, descriptor):
            while get_outcome(lambda: os.write(target, os.urandom(1 << 20))) != "ENOSPC":
                time.sleep(0.01 if target == descriptor else 0)
            os.close(target)

    def free_disk(self, mount):
        os.unlink(os.path.join(self.disk_directory, "ballast"))
        wait_until(
            lambda: get_outcome(lambda: write_file(mount / "probe", b"x")) is None,
            30,
            "the server accepts writes",
        )

    def run_admin(self, *arguments):
        return subprocess.run(
            [PROGRAM, "admin", "--data-dir", self.data_directory, *arguments],
            capture_output=True,
            text=True,
            timeout=60,
        )

    def find_client_id(self, mount):
        row = next(
            line
            for line in self.run_admin("clients").stdout.splitlines()
            if re.search(rf"pid {mount.process.pid}\b", line)
        )
        return re.search(r"\b[0-9a-f]{16}\b", row).group()

    def compile_program(self, source_name, *flags):
        output = os.path.join(self.directory, os.path.splitext(source_name)[0])
        subprocess.run(
            [
                "g++",
                "-O1",
                "-pthread",
                *flags,
                "-o",
                output,
                os.path.join(SCRIPT_DIRECTORY, source_name),
            ],
            check=True,
            timeout=60,
        )
        return output


def run_scenario(scenario, timeout=110):
    """`scenario` returns (expected, actual). Exits with 0 if they are equal, 1 if not, 2 on an
    exception.
    """

    def raise_timeout(*_):
        raise TimeoutError(f"the scenario exceeded timeout={timeout} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(timeout)
    try:
        expected, actual = scenario()
    except BaseException:
        traceback.print_exc()
        sys.stdout.flush()
        os._exit(2)
    print(f"expected: {expected}\nactual:   {actual}", flush=True)
    os._exit(0 if expected == actual else 1)


def has_exited(process, timeout):
    try:
        process.wait(timeout)
        return True
    except subprocess.TimeoutExpired:
        return False


def print_request_loop_stack(mount):
    """Prints the kernel stack of the mount's request thread, if the kernel provides it."""
    task_directory = f"/proc/{mount.process.pid}/task"
    with contextlib.suppress(OSError):
        for thread_id in os.listdir(task_directory):
            if read_file(f"{task_directory}/{thread_id}/comm").strip() == b"rangefs-fuse":
                frames = read_file(f"{task_directory}/{thread_id}/stack").decode().splitlines()
                print(
                    "rangefs-fuse:", " < ".join(frame.split()[1].split("+")[0] for frame in frames)
                )


def get_outcome(function):
    """Returns the result of `function`, or the name of its errno."""
    try:
        return function()
    except OSError as error:
        return errno.errorcode[error.errno]


def read_with_sendfile(descriptor, size):
    read_end, write_end = os.pipe()
    try:
        return os.read(read_end, size) if os.sendfile(write_end, descriptor, 0, size) else b""
    finally:
        os.close(read_end)
        os.close(write_end)


def revoke_mount(revoked, other, action=lambda: None):
    """Stops the mount `revoked` until `other` has taken one of its locks and `action` has run."""
    descriptor = os.open(revoked / "guard", os.O_RDWR | os.O_CREAT)
    set_lock(descriptor, fcntl.F_WRLCK)
    revoked.process.send_signal(signal.SIGSTOP)
    with open(other / "guard", "r+") as guard, hold_lock(guard):
        action()
    revoked.process.send_signal(signal.SIGCONT)
    wait_until(
        lambda: get_outcome(lambda: os.pread(descriptor, 1, 0)) == "EIO", 20, "the mount is fenced"
    )
    get_outcome(lambda: os.close(descriptor))


class Worker:
    """A child process that evaluates Python statements, so that it is a lock owner of its own."""

    def __init__(self, deployment, **options):
        self.process = deployment.start_process(
            [sys.executable, "-B", os.path.join(SCRIPT_DIRECTORY, "worker.py")],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            **options,
        )

    def send_code(self, code):
        print(repr(code), file=self.process.stdin, flush=True)

    def receive_outcome(self, timeout=30):
        """Returns "success", an expression's value as text, the name of an errno or signal, or
        "timeout".
        """
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            return "timeout"
        return self.process.stdout.readline().strip() or signal.Signals(-self.process.wait()).name

    def run_code(self, code, timeout=30):
        self.send_code(code)
        return self.receive_outcome(timeout)

    def check_code(self, code):
        outcome = self.run_code(code)
        assert outcome == "success", f"code={code!r} outcome={outcome}"
