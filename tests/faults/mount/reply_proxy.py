"""A TCP proxy that withholds one RPC call or reply, and forwards all other records."""

import contextlib
import queue
import socket
import threading

RECORD_SIZE_MASK = (1 << 31) - 1
COMPOUND_STATUS_SLICE = slice(28, 32)


class ReplyProxy:
    def __init__(self, server_port):
        self.server_port = server_port
        self.pattern = self.request_xid = self.client_socket = self.reply = None
        self.call_pattern = self.server_socket = self.call = None
        self.replies, self.calls = queue.SimpleQueue(), queue.SimpleQueue()
        self.client_lock, self.server_lock = threading.Lock(), threading.Lock()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def withhold_reply(self, pattern, start_call):
        """Calls `start_call`, and waits for a successful reply with `pattern` in it or its call."""
        self.request_xid, self.pattern = None, pattern
        start_call()
        self.reply = self.replies.get(timeout=60)

    def deliver_reply(self):
        with self.client_lock, contextlib.suppress(OSError):
            self.client_socket.sendall(self.reply)

    def withhold_call(self, pattern, start_call):
        """Calls `start_call`, and waits for a call with `pattern` in it."""
        self.call_pattern = pattern
        start_call()
        self.call = self.calls.get(timeout=60)

    def deliver_call(self):
        with self.server_lock:
            self.server_socket.sendall(self.call)

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.server_port))
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, self.send_call), (server, client, self.send_reply)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=forward_records, args=arguments, daemon=True).start()

    def send_call(self, server, record):
        if self.pattern and self.pattern in record:
            self.request_xid = record[4:8]
        with self.server_lock:
            if self.call_pattern and self.call_pattern in record:
                self.call_pattern, self.server_socket = None, server
                self.calls.put(record)
            else:
                server.sendall(record)

    def send_reply(self, client, record):
        with self.client_lock:
            is_match = self.pattern and (self.pattern in record or record[4:8] == self.request_xid)
            if is_match and record[COMPOUND_STATUS_SLICE] == bytes(4):
                self.pattern, self.client_socket = None, client
                self.replies.put(record)
            else:
                client.sendall(record)


def forward_records(source, destination, send_record):
    with contextlib.suppress(OSError), source.makefile("rb") as stream:
        while marker := stream.read(4):
            size = int.from_bytes(marker, "big") & RECORD_SIZE_MASK
            send_record(destination, marker + stream.read(size))
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)
