"""TCP ports on loopback."""

import itertools
import socket

# Below the ephemeral range, so that the kernel assigns none of them to another socket.
UNUSED_PORTS = itertools.count(24000)


def find_free_port():
    """Each call returns another port. Precondition: the test has its own network namespace."""
    return next(UNUSED_PORTS)


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0
