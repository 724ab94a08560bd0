"""A TCP proxy to the server that can withhold single RPC replies."""

import contextlib
import queue
import socket
import threading

from harness import SERVER_PORT

LAST_FRAGMENT_FLAG = 1 << 31


class RecordProxy:
    """While `withholds_replies` is true, each reply goes to `replies` instead of the client."""

    def __init__(self):
        self.withholds_replies = False
        self.replies = queue.SimpleQueue()
        self.sockets = ()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client_socket, _ = self.listener.accept()
            try:
                self.sockets = client_socket, socket.create_connection(("127.0.0.1", SERVER_PORT))
            except OSError:
                client_socket.close()
                continue
            for connection in self.sockets:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for target in (self.forward_requests, self.forward_replies):
                threading.Thread(target=target, args=self.sockets, daemon=True).start()

    def forward_requests(self, client_socket, server_socket):
        with contextlib.suppress(OSError):
            while data := client_socket.recv(1 << 20):
                server_socket.sendall(data)
        shut_down_sockets(client_socket, server_socket)

    def forward_replies(self, client_socket, server_socket):
        with contextlib.suppress(OSError), server_socket.makefile("rb") as stream:
            while marker := stream.read(4):
                record = marker + stream.read(int.from_bytes(marker, "big") & ~LAST_FRAGMENT_FLAG)
                (self.replies.put if self.withholds_replies else client_socket.sendall)(record)
        shut_down_sockets(client_socket, server_socket)

    def take_reply(self):
        return self.replies.get(timeout=10)

    def deliver_reply(self, record):
        self.sockets[0].sendall(record)

    def drop_connection(self):
        """Closes the current connection. The next one forwards all replies."""
        self.withholds_replies = False
        shut_down_sockets(*self.sockets)


def shut_down_sockets(*connections):
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
