"""A temporary directory with the processes and mounts of one test."""

import contextlib
import glob
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile

from common.descriptors import SpawningThread
from common.programs import PROGRAM
from common.waiting import poll_until, wait_until


def is_mounted(path):
    """Sends no request to the mount, which may be stopped."""
    return f" {path} " in pathlib.Path("/proc/self/mounts").read_text()


def has_active_thread(process_id):
    """A thread in an uninterruptible wait does not count, because it cannot stop during it."""
    for path in glob.glob(f"/proc/{process_id}/task/*/stat"):
        with contextlib.suppress(OSError):
            if pathlib.Path(path).read_bytes().rpartition(b") ")[2][:1] in (b"R", b"S"):
                return True
    return False


def pause_process(process_id):
    """After SIGSTOP, all threads keep running until the one that got the signal is scheduled."""
    os.kill(process_id, signal.SIGSTOP)
    poll_until(lambda: not has_active_thread(process_id), timeout=10, interval=0.001)


class ChildProcess(subprocess.Popen):
    def send_signal(self, signal_number):
        """With SIGSTOP, returns once the process has stopped."""
        if signal_number == signal.SIGSTOP and self.poll() is None:
            pause_process(self.pid)
        else:
            super().send_signal(signal_number)


class Workspace:
    """`close` runs the callbacks of `stack`, ends the processes and removes `mountpoints`."""

    requires_process_exit = False  # If true, a process that outlasts SIGKILL fails the test.

    def __init__(self, parent_directory=None):
        self.directory = tempfile.mkdtemp(prefix="rangefs-", dir=parent_directory)
        os.chmod(self.directory, 0o755)
        self.stack = contextlib.ExitStack()
        self.mountpoints = []
        self.child_processes = []
        self.spawning_thread = None

    def get_path(self, *names):
        return os.path.join(self.directory, *names)

    def spawn_process(self, command, log_name=None, **options):
        """Output that `options` do not redirect goes to the file `log_name`.log, if given."""

        def create_process():
            with contextlib.ExitStack() as stack:
                streams = {}
                if log_name:
                    log = stack.enter_context(open(self.get_path(f"{log_name}.log"), "ab"))
                    streams = {"stdout": log, "stderr": log}
                return ChildProcess(list(map(str, command)), **{**streams, **options})

        if options.keys() & {"stdin", "stdout", "stderr", "pass_fds", "close_fds", "preexec_fn"}:
            process = create_process()
        else:
            process = self.call_without_descriptors(create_process)
        self.child_processes.append(process)
        return process

    def call_without_descriptors(self, function):
        """For a `function` that starts a process while the server of a mount may be unreachable."""
        return self.spawning_thread.call_function(function) if self.spawning_thread else function()

    def spawn_etcd(self, client_url="http://127.0.0.1:2379"):
        command = ["etcd", f"--data-dir={self.get_path('etcd')}"]
        command += [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
        command += ["--listen-peer-urls=http://127.0.0.1:2380"]
        command += ["--heartbeat-interval=25", "--election-timeout=250"]
        return self.spawn_process(command, "etcd", env={**os.environ, "GOMAXPROCS": "2"})

    def spawn_mount(self, source, name, arguments=(), program=(PROGRAM,), **options):
        """Mounts `source` on the directory `name`, and returns the process once it is mounted."""
        self.spawning_thread = self.spawning_thread or SpawningThread()
        path = self.get_path(name)
        if path not in self.mountpoints:
            os.makedirs(path, exist_ok=True)
            self.mountpoints.append(path)
        command = [*program, "mount", source, path, *arguments]
        process = self.spawn_process(command, name, **options)
        wait_until(lambda: is_mounted(path), description=f"the mount of {path}")
        return process

    def create_tmpfs(self, name, options):
        path = self.get_path(name)
        os.makedirs(path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)
        self.mountpoints.append(path)
        return path

    def print_logs(self, line_count=15):
        for path in sorted(pathlib.Path(self.directory).glob("*.log")):
            if path.stem != "etcd":
                lines = path.read_text(errors="replace").splitlines()[-line_count:]
                print(f"--- {path.name}", *lines, sep="\n")

    def kill_host_mounts(self, data_directories):
        """Ends the processes of `serve --mount`, after the servers that would restart them."""
        for process in self.child_processes:
            process.kill()
        for directory in data_directories:
            with contextlib.suppress(OSError, ValueError, IndexError):
                process_id = int(pathlib.Path(directory, "mount.lock").read_text().split()[0])
                if str(self.directory) in pathlib.Path(f"/proc/{process_id}/cmdline").read_text():
                    os.kill(process_id, signal.SIGKILL)

    def close(self):
        try:
            self.stack.close()
        finally:
            for process in reversed(self.child_processes):
                process.kill()
            for path in reversed(self.mountpoints):
                subprocess.run(["umount", "-c", "-f", "-l", path], capture_output=True, timeout=20)
            for process in self.child_processes:
                try:
                    process.wait(30)
                except subprocess.TimeoutExpired:
                    if self.requires_process_exit:
                        raise
                    print(f"pid={process.pid} did not exit", file=sys.stderr)
            shutil.rmtree(self.directory, ignore_errors=True)
