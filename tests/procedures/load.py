"""Clients that keep running, with the addresses that they started with, through the procedures."""

import concurrent.futures
import threading

import rangefs
from group import TIMEOUT_SECONDS, wait_until

COUNTER_PATH = "/load/counter"
HELD_PATH = "/load/held"


def decode_counter(data):
    return int.from_bytes(data, "little")


class Load:
    """Two clients increment one counter under a lock, and a third holds a lock throughout."""

    def __init__(self, addresses):
        self.clients = [rangefs.Client(addresses, connect_timeout=None) for _ in range(3)]
        self.held_file = self.clients[0].open(HELD_PATH, "c+")
        self.held_lock = self.held_file.lock(timeout=TIMEOUT_SECONDS)
        with self.clients[0].open(COUNTER_PATH, "c+") as file:
            self.acknowledged_value = decode_counter(file.read(0, 8))
        self.stop_event = threading.Event()
        self.executor = concurrent.futures.ThreadPoolExecutor()
        self.futures = [self.executor.submit(self.run_updates, user) for user in self.clients[1:]]

    def run_updates(self, client):
        with client.open(COUNTER_PATH) as file:
            while not self.stop_event.wait(0.005):
                with file.lock(0, 8):
                    value = decode_counter(file.read(0, 8))
                    assert value == self.acknowledged_value, f"{value=}, {self.acknowledged_value=}"
                    file.write(0, (value + 1).to_bytes(8, "little"))
                    self.acknowledged_value = value + 1

    def check_progress(self, other_client):
        start_value = self.acknowledged_value

        def has_advanced():
            for future in self.futures:
                if future.done():
                    future.result()
            return self.acknowledged_value > start_value + 1

        wait_until(has_advanced, "an update by the running clients")
        with other_client.open(HELD_PATH) as file:
            assert file.test_lock(), "the held lock is gone"
        self.held_file.write(0, b"1")

    def stop_clients(self):
        self.stop_event.set()
        for future in self.futures:
            future.result(TIMEOUT_SECONDS)
        for client in self.clients:
            client.close()
