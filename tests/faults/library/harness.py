"""Starts servers, proxies and client processes for the fault tests."""

import contextlib
import functools
import os
import queue
import select
import socket
import subprocess
import sys
import tempfile
import threading
import time

import common
from common import BUILD_DIRECTORY, IS_CONTROL, HarnessError  # noqa: F401

LEASE_SECONDS = 90 if "--default-lease" in sys.argv else 10
SERVER_PORT = 20490
ADDRESS = f"127.0.0.1:{SERVER_PORT}"
workspace = common.Workspace()
cleanup_stack = workspace.stack
start_process = workspace.spawn_process


def make_temporary_directory():
    return tempfile.mkdtemp(dir=workspace.directory)


@functools.cache
def compile_program(source_name):
    """Compiles the C++ file `source_name` beside this module, and returns the program's path."""
    program_path = os.path.join(make_temporary_directory(), "program")
    source_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), source_name)
    subprocess.run(
        ["g++", "-std=c++20", "-w", "-Iinclude", source_path, f"-L{BUILD_DIRECTORY}", "-lrangefs"]
        + [f"-Wl,-rpath,{BUILD_DIRECTORY}", "-pthread", "-o", program_path],
        check=True,
        timeout=90,
    )
    return program_path


class Server:
    """`rangefs serve` with default settings, apart from the log size and LEASE_SECONDS."""

    def __init__(self, *extra_arguments, data_directory=None):
        self.data_directory = data_directory or os.path.join(make_temporary_directory(), "data")
        self.address = ADDRESS
        self.extra_arguments = list(extra_arguments)
        self.start()

    def start(self):
        self.process = start_process(
            [common.PROGRAM, "serve", "--data-dir", self.data_directory]
            + ["--listen", ADDRESS, "--log-size-mib", "64", "--log-level", "error"]
            + ["--lease-seconds", str(LEASE_SECONDS), *self.extra_arguments],
            stdout=subprocess.PIPE,
            text=True,
        )
        line = self.process.stdout.readline()
        if "listening" not in line:
            raise RuntimeError(f"the server did not start: line={line!r}")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def restart(self):
        self.kill()
        self.start()

    def run_admin_command(self, *arguments):
        return common.run_rangefs(
            "admin", "--data-dir", self.data_directory, *arguments, timeout=30
        ).stdout


class Proxy:
    """A TCP proxy to the server. Each direction forwards only while its event is set."""

    def __init__(self, delay_seconds=0.0):
        self.delay_seconds = delay_seconds
        self.forwards_requests = threading.Event()
        self.forwards_replies = threading.Event()
        self.end_partition()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def start_partition(self):
        self.forwards_requests.clear()
        self.forwards_replies.clear()

    def end_partition(self):
        self.forwards_requests.set()
        self.forwards_replies.set()

    def accept_connections(self):
        while True:
            client_socket, _ = self.listener.accept()
            try:
                server_socket = socket.create_connection(("127.0.0.1", SERVER_PORT))
            except OSError:
                client_socket.close()
                continue
            for arguments in (
                (client_socket, server_socket, self.forwards_requests),
                (server_socket, client_socket, self.forwards_replies),
            ):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_data, args=arguments, daemon=True).start()

    def receive_data(self, source, chunks):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                chunks.put((time.monotonic() + self.delay_seconds, data))
        chunks.put(None)

    def forward_data(self, source, destination, is_enabled):
        chunks = queue.SimpleQueue()
        threading.Thread(target=self.receive_data, args=(source, chunks), daemon=True).start()
        with contextlib.suppress(OSError):
            for send_time, data in iter(chunks.get, None):
                time.sleep(max(send_time - time.monotonic(), 0))
                is_enabled.wait()
                destination.sendall(data)
        is_enabled.wait()
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class ClientProcess(common.Agent):
    """An agent with one `rangefs.Client`, named `client`."""

    default_timeout = 20

    def __init__(self, address=ADDRESS):
        super().__init__(workspace)
        self.run_source(f"client = rangefs.Client({address!r})")

    def read_reply(self, timeout):
        if (reply := super().read_reply(timeout)).status == "exited":
            raise EOFError(f"the client exited with {reply.text}")
        return reply


class ScenarioProcess:
    """A process that runs the function `name` of scenarios.cpp."""

    def __init__(self, name, address=ADDRESS):
        self.process = start_process(
            [compile_program("scenarios.cpp"), name, address] + ["--control"] * IS_CONTROL,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )

    def send_line(self, text=""):
        self.process.stdin.write(f"{text}\n".encode())

    def read_line(self, timeout=20):
        """Returns the next line of output, or "pending" after `timeout` seconds."""
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            return "pending"
        line = self.process.stdout.readline().decode()
        if not line:
            raise RuntimeError(f"the scenario exited with status={self.process.wait()}")
        return line.strip()


def run_scenario(scenario, timeout=115):
    """`scenario()` returns (is_correct, expected, actual)."""
    common.report_scenario(scenario, workspace, timeout)
