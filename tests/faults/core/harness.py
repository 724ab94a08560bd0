"""Starts a rangefs server, library clients in separate processes, mounts and TCP proxies."""

import os
import select
import signal
import socket
import struct
import subprocess
import threading
import time
import types

import common
from common import PROGRAM, HarnessError, wait_until  # noqa: F401

SERVER_PORT = 2049
SERVER_ADDRESS = f"127.0.0.1:{SERVER_PORT}"


class Agent(common.Agent):
    """Gives each result as a dict with value, error and seconds."""

    def receive_reply(self, timeout=30):
        """Returns None after `timeout`."""
        reply = self.read_reply(timeout)
        if reply.status == "timeout":
            return None
        if reply.status == "exited":
            raise HarnessError(f"the agent exited with {reply.text}")
        if reply.status == "ok":
            return {"value": reply.parse_value(), "error": None, "seconds": reply.seconds}
        return {"value": None, "error": f"{reply.status}: {reply.text}", "seconds": reply.seconds}

    def try_command(self, source, timeout=30):
        self.send_source(source)
        if (reply := self.receive_reply(timeout)) is None:
            raise HarnessError(f"timeout={timeout} s elapsed in {source!r}")
        return reply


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


class LimitHidingProxy(Proxy):
    """Tells its client a lock limit of one million, instead of the server's `lock_limit`."""

    def __init__(self, lock_limit):
        self.lock_limit = lock_limit
        super().__init__()

    def _forward_records(self, source, destination, is_from_client):
        patterns = [] if is_from_client else [struct.pack(">Q", self.lock_limit)]

        def send_record(record):
            if patterns and patterns[0] in record:
                record = record.replace(patterns.pop(), struct.pack(">Q", 10**6))
            destination.sendall(record)

        sender = types.SimpleNamespace(sendall=send_record, shutdown=destination.shutdown)
        super()._forward_records(source, sender, is_from_client)


class Environment(common.Workspace):
    requires_process_exit = True

    def __init__(self):
        super().__init__()
        self.data_directory = self.get_path("data")
        self.server = None

    def start_server(self, *options, environment=None, stderr=None):
        with open(os.path.join(self.directory, "server.log"), "a") as log:
            self.server = self.spawn_process(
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
        return common.run_rangefs(
            "admin", "--data-dir", self.data_directory, *arguments, timeout=110
        )

    def start_agent(self):
        return Agent(self)

    def start_client(self, name, address=SERVER_ADDRESS):
        """Returns an agent in which `client` is a connected rangefs.Client."""
        agent = self.start_agent()
        agent.run_source(f"client = rangefs.Client({address!r}, name={name!r})")
        return agent

    def start_mount(self, name, address=SERVER_ADDRESS, options="rw"):
        """Returns the mount point and the process of the mount."""
        return self.get_path(name), self.spawn_mount(address, name, ["-o", options])


def run_scenario(scenario):
    """`scenario(environment, is_control)` returns (is_correct, expected, actual)."""
    environment = Environment()
    common.report_scenario(lambda: scenario(environment, common.IS_CONTROL), environment)
