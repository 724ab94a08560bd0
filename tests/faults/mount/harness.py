"""Starts a rangefs server, mounts and TCP proxies as separate processes in a temporary directory.
"""

import contextlib
import errno
import fcntl
import os
import re
import select
import signal
import struct
import subprocess
import sys
import time

import common
from common import (  # noqa: F401
    IS_CONTROL,
    PROGRAM,
    find_free_port,
    is_listening,
    is_mounted,
    read_file,
    wait_until,
    write_file,
)

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
# A `prefix` for a mount that cannot trace its callers: they are outside its PID namespace.
UNTRACEABLE_PREFIX = ("unshare", "--pid", "--fork", "--kill-child")


def set_lock(descriptor, lock_type, offset=0, length=0, command=fcntl.F_SETLKW):
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi", lock_type, 0, offset, length, 0))


@contextlib.contextmanager
def hold_lock(descriptor, offset=0, length=0, lock_type=fcntl.F_WRLCK):
    set_lock(descriptor, lock_type, offset, length)
    yield
    set_lock(descriptor, fcntl.F_UNLCK, offset, length)


class Mount:
    def __init__(self, path, process, port):
        self.path, self.process, self.port = path, process, port

    def __truediv__(self, name):
        return os.path.join(self.path, name)


class Deployment(common.Workspace):
    """One server and its mounts. The server has default settings, apart from `server_options`,
    a small log and --no-root-squash, which lets the root user create the test files.
    `shared_mappings` gives all mounts that option."""

    requires_process_exit = True

    def __init__(self, *server_options, disk_mib=None, squashes_root=False, shared_mappings=False):
        self.mount_options = ["-o", "shared_mappings"] if shared_mappings else []
        super().__init__()
        self.server_options = [*server_options, *([] if squashes_root else ["--no-root-squash"])]
        self.disk_directory = self.create_tmpfs("disk", f"size={disk_mib}m") if disk_mib else None
        self.data_directory = os.path.join(self.disk_directory or self.directory, "data")
        self.port = find_free_port()
        self.mounts = []
        self.server = None

    def __enter__(self):
        self.start_server()
        return self

    def __exit__(self, exception_type, *_):
        if exception_type:
            self.print_logs()
        self.mountpoints += {mount.path for mount in self.mounts} - set(self.mountpoints)
        self.close()

    start_process = common.Workspace.spawn_process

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
        path, port = self.get_path(name), port or self.port
        arguments = [*(["-o", options] if options else []), *self.mount_options]
        is_replacement = is_mounted(path)
        process = self.spawn_mount(f"127.0.0.1:{port}", name, arguments, [*prefix, PROGRAM])
        if is_replacement:
            wait_until(lambda: os.path.ismount(path), 20, "the dead mount is replaced")
        mount = Mount(path, process, port)
        self.mounts.append(mount)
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
        return common.run_rangefs(
            "admin", "--data-dir", self.data_directory, *arguments, timeout=60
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
    """`scenario()` returns (expected, actual), which must be equal."""

    def compare_results():
        expected, actual = scenario()
        return expected == actual, expected, actual

    common.report_scenario(compare_results, timeout=timeout)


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
