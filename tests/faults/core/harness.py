"""Starts a rangefs server, library clients in separate processes, mounts and TCP proxies."""

import json
import os
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

PROGRAM = os.path.join(os.environ["RANGEFS_BUILD_DIRECTORY"], "rangefs")
PYTHON_PATH = os.path.join(os.environ["RANGEFS_BUILD_DIRECTORY"], "python")
SERVER_PORT = 2049
SERVER_ADDRESS = f"127.0.0.1:{SERVER_PORT}"

# Evaluates one Python expression or statement for each line of input.
AGENT_SOURCE = """
import fcntl, json, os, sys, threading, time
import rangefs
for line in sys.stdin:
    source = json.loads(line)
    start_time = time.monotonic()
    try:
        try:
            code = compile(source, "command", "eval")
        except SyntaxError:
            code = compile(source, "command", "exec")
        reply = {"value": eval(code), "error": None}
    except Exception as error:
        reply = {"value": None, "error": f"{type(error).__name__}: {error}"}
    reply["seconds"] = time.monotonic() - start_time
    print(json.dumps(reply, default=repr), flush=True)
"""


class HarnessError(Exception):
    pass


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout={timeout} s elapsed while waiting for {description}")
        time.sleep(0.01)


class Agent:
    """A separate process that executes Python source with the rangefs package."""

    def __init__(self, process):
        self.process = process

    def send_command(self, source):
        self.process.stdin.write(json.dumps(source).encode() + b"\n")

    def receive_reply(self, timeout=30):
        """Returns a dict with value, error and seconds, or None after `timeout`."""
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            return None
        line = self.process.stdout.readline()
        if not line:
            raise HarnessError(f"agent exited with status {self.process.wait()}")
        return json.loads(line)

    def try_command(self, source, timeout=30):
        self.send_command(source)
        reply = self.receive_reply(timeout)
        if reply is None:
            raise HarnessError(f"timeout={timeout} s elapsed in {source!r}")
        return reply

    def run_command(self, source, timeout=30):
        reply = self.try_command(source, timeout)
        if reply["error"]:
            raise HarnessError(f"{source!r} failed: {reply['error']}")
        return reply["value"]

    def pause_process(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WNOWAIT)

    def resume_process(self):
        self.process.send_signal(signal.SIGCONT)


class Proxy:
    """Forwards RPC records to the server. While `is_partitioned`, it forwards nothing."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.is_partitioned = False
        self.on_record = lambda record, is_from_client: None  # Runs before the partition check.
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", SERVER_PORT))
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, True), (server, client, False)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._forward_records, args=arguments, daemon=True).start()

    def _forward_records(self, source, destination, is_from_client):
        try:
            stream = source.makefile("rb")
            while len(marker := stream.read(4)) == 4:
                record = stream.read(struct.unpack(">I", marker)[0] & 0x7FFFFFFF)
                self.on_record(record, is_from_client)
                while self.is_partitioned:
                    time.sleep(0.005)
                destination.sendall(marker + record)
        except OSError:
            pass
        for endpoint in (source, destination):
            try:
                endpoint.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Environment:
    def __init__(self):
        self.directory = tempfile.mkdtemp(prefix="rangefs-")
        self.data_directory = os.path.join(self.directory, "data")
        self.processes = []
        self.mount_points = []
        self.server = None

    def start_process(self, arguments, **options):
        self.processes.append(subprocess.Popen(arguments, **options))
        return self.processes[-1]

    def start_server(self, *options, environment=None, stderr=None):
        with open(os.path.join(self.directory, "server.log"), "a") as log:
            self.server = self.start_process(
                [PROGRAM, "serve", "--data-dir", self.data_directory, "--listen", SERVER_ADDRESS]
                + [
                    "--no-root-squash",
                    "--log-size-mib",
                    "32",
                    "--threads",
                    "2",
                    *map(str, options),
                ],
                stdout=subprocess.PIPE,
                stderr=log if stderr is None else stderr,
                env=dict(os.environ, **(environment or {})),
            )
        is_readable = select.select([self.server.stdout], [], [], 60)[0]
        if not is_readable or b"listening" not in self.server.stdout.readline():
            raise HarnessError("the server did not start")

    def stop_server(self, signal_number=signal.SIGKILL):
        self.server.send_signal(signal_number)
        self.server.wait(60)

    def run_admin(self, *arguments):
        return subprocess.run(
            [PROGRAM, "admin", "--data-dir", self.data_directory, *arguments],
            capture_output=True,
            text=True,
            timeout=110,
        )

    def start_agent(self):
        return Agent(
            self.start_process(
                [sys.executable, "-B", "-c", AGENT_SOURCE],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
                env=dict(os.environ, PYTHONPATH=PYTHON_PATH),
            )
        )

    def start_client(self, name, address=SERVER_ADDRESS):
        """Returns an agent in which `client` is a connected rangefs.Client."""
        agent = self.start_agent()
        agent.run_command(f"client = rangefs.Client({address!r}, name={name!r})")
        return agent

    def start_mount(self, name, address=SERVER_ADDRESS, options="rw"):
        """Returns the mount point and the process of the mount."""
        mount_point = os.path.join(self.directory, name)
        os.mkdir(mount_point)
        process = self.start_process(
            [PROGRAM, "mount", address, mount_point, "-o", options],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.mount_points.append(mount_point)
        wait_until(lambda: os.path.ismount(mount_point), 20, "the mount")
        return mount_point, process

    def release_resources(self):
        for process in self.processes:
            process.kill()
        for mount_point in self.mount_points:
            subprocess.run(["umount", "-f", "-l", mount_point], stderr=subprocess.DEVNULL)
        for process in self.processes:
            process.wait(30)
        shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario):
    """`scenario(environment, is_control)` returns (is_correct, expected, actual)."""
    environment = Environment()
    try:
        is_correct, expected, actual = scenario(environment, "--control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        environment.release_resources()
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if is_correct else 1)
