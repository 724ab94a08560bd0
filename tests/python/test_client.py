"""The Python package against a server process."""

import os
import signal
import socket
import stat
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_program, wait_until

import rangefs


def test_delegated_locks_send_no_message(client):
    with client.open("ledger", "x+") as ledger:
        message_count = client.get_statistics().message_count
        for index in range(1000):
            with ledger.lock(index * 4096, 4096):
                assert ledger.is_delegated
        statistics = client.get_statistics()
    assert statistics.local_lock_count == 1000
    assert statistics.message_count - message_count <= 1  # A lease renewal.


def test_combined_calls_hand_a_record_to_a_waiter(client, other_client):
    ledger = client.open("ledger", "x+")
    assert [ledger.append(b"head"), ledger.append(b"100", stable=False)] == [0, 4]
    other = other_client.open("ledger")
    lock, record = ledger.lock_and_read(4, 8)
    assert record == b"100"
    with pytest.raises(rangefs.LockConflictError):
        other.lock_and_read(4, 8, timeout=0)
    with ThreadPoolExecutor() as executor, lock:
        waiter = executor.submit(other.lock_and_read, 4, 8)
        lock.write_and_release(b"250")
        assert waiter.result(TIMEOUT_SECONDS)[1] == b"250"
    with pytest.raises(RuntimeError):
        lock.write_and_release(b"0")


@pytest.mark.parametrize("cache_size, expected_count", [(None, 1), (0, 0)])
def test_cache_size_limits_the_cache(server, cache_size, expected_count):
    with rangefs.Client(server.address, cache_size=cache_size) as client:
        ledger = client.open("ledger", "x+")
        ledger.write(0, b"record")
        assert ledger.read(0, 6) == b"record"
        assert client.get_statistics().cached_read_count == expected_count


def test_conflicts_raise_specific_exceptions(client, other_client):
    with client.open("ledger", "x+") as ledger, ledger.lock(4096, shared=True):
        other = other_client.open("ledger")
        with pytest.raises(rangefs.LockConflictError) as raised:
            other.lock(8192, 1, timeout=0)
        assert isinstance(raised.value, BlockingIOError)
        with pytest.raises(rangefs.WaitTimeoutError):
            other.lock(8192, 1, timeout=0.05)
        conflict = other.test_lock()
        assert (conflict.offset, conflict.length, conflict.shared) == (4096, None, True)
        assert conflict.process_id == os.getpid()
        other.lock(8192, 1, shared=True, timeout=0).release()
    assert other.test_lock() is None


def test_exception_releases_only_its_own_lock(client):
    ledger = client.open("ledger", "x+")
    with ledger.lock(0, 100, shared=True):
        with pytest.raises(KeyError), ledger.lock(50, 100, shared=True):
            raise KeyError
        assert ledger.test_lock(100) is None
        assert ledger.test_lock(99, 1) is not None


def test_threads_and_clients_lose_no_update(client, other_client):
    def increment_counter(ledger):
        for _ in range(100):
            with ledger.lock(0, 8):
                count = int.from_bytes(ledger.read(0, 8), "little")
                ledger.write(0, (count + 1).to_bytes(8, "little"), stable=False)

    ledgers = [client.open("ledger", "c+"), other_client.open("ledger", "c+")]
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(increment_counter, ledgers * 3))
    assert int.from_bytes(ledgers[0].read(0, 8), "little") == 600


def test_waiting_releases_the_gil_and_ends_when_the_file_closes(server, client, other_client):
    held = client.open("ledger", "x+").lock()
    waiting = other_client.open("ledger")
    remaining = other_client.open("ledger")  # Closing the last File would release every owner.
    with ThreadPoolExecutor(1) as executor:
        with held:
            result = executor.submit(waiting.lock)
            wait_until(lambda: server.run_admin("locks")["waiters"])
            waiting.close()
        assert isinstance(result.exception(TIMEOUT_SECONDS), rangefs.BadFileError)
    remaining.lock(timeout=TIMEOUT_SECONDS).release()


def test_signal_interrupts_a_wait_and_leaves_no_lock(server, client, other_client):
    held = client.open("ledger", "x+").lock()
    waiting = other_client.open("ledger")

    def interrupt_waiter():
        wait_until(lambda: server.run_admin("locks")["waiters"])
        os.kill(os.getpid(), signal.SIGUSR1)

    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with ThreadPoolExecutor(1) as executor, pytest.raises(KeyboardInterrupt):
        executor.submit(interrupt_waiter)
        waiting.lock(timeout=TIMEOUT_SECONDS)
    held.release()
    client.open("ledger").lock(timeout=TIMEOUT_SECONDS).release()


def test_revocation_raises_lock_lost(server, client):
    ledger = client.open("ledger", "x+")
    with pytest.raises(rangefs.LockLostError), ledger.lock(0, 8):
        server.run_admin("revoke", server.run_admin("clients")["clients"][0]["client_id"])
        with pytest.raises(rangefs.LockLostError):
            ledger.write(0, b"stale")
    assert ledger.is_lost
    assert ledger.lease_remaining == 0
    assert client.open("ledger").read(0, 8) == b""


@pytest.mark.parametrize("lease_seconds", [4])
def test_lease_runs_out_while_the_server_is_silent(server, client):
    ledger = client.open("ledger", "x+")
    with ledger.lock():
        wait_until(lambda: ledger.lease_remaining > 0)
        assert ledger.lease_remaining <= 4
        server.process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: ledger.lease_remaining == 0)
        finally:
            server.process.send_signal(signal.SIGCONT)
        wait_until(lambda: ledger.lease_remaining > 0)


def test_child_process_cannot_use_the_inherited_delegation(client):
    ledger = client.open("ledger", "x+")
    process_id = os.fork()
    if process_id == 0:
        try:
            ledger.lock(timeout=0)
        except rangefs.ClientClosedError:
            client.close()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0
    with ledger.lock(timeout=0):
        ledger.write(0, b"parent")


def test_exit_without_close_releases_locks(server, client):
    program = (
        f"import rangefs; file = rangefs.Client('{server.address}').open('ledger', 'x+');"
        "lock = file.lock()"
    )
    run_program(sys.executable, "-c", program)
    assert client.open("ledger", timeout=TIMEOUT_SECONDS).test_lock() is None


def test_names_and_data(client):
    client.make_directory("März", 0o750)
    data = os.urandom(3_000_000)
    with client.open("März/a", "x+", permissions=0o600) as file:
        file.write(10, bytearray(data))
        assert file.read(10, len(data) + 1) == data
        file.set_size(12)
        assert file.get_size() == 12
    client.rename("März/a", "März/b")
    attributes = client.get_attributes("März/b")
    assert (attributes.size, attributes.mode) == (12, stat.S_IFREG | 0o600)
    assert client.open("März/b", "w+").get_size() == 0

    names = [f"{index:0100}" for index in range(700)]  # More than one directory page.
    for name in names:
        client.make_directory(f"März/{name}")
    client.remove("März/b")
    assert sorted(client.list_directory("März")) == names


def test_failures_raise_the_matching_exception(client):
    file = client.open("ledger", "x+")
    closed = client.open("ledger")
    closed.close()
    for expected_type, call in [
        (FileNotFoundError, lambda: client.open("absent")),
        (FileExistsError, lambda: client.open("ledger", "x+")),
        (rangefs.BadFileError, lambda: client.open("ledger", "r").write(0, b"a")),
        (rangefs.BadFileError, closed.lock),
        (ValueError, lambda: client.open("ledger", "a")),
        (ValueError, lambda: client.open("led\0ger")),
        (ValueError, lambda: file.lock(-1, 1)),
        (ValueError, lambda: file.lock(0, 0)),
        (ValueError, lambda: file.lock(2**64, 1)),
        (ValueError, lambda: file.lock(timeout=float("nan"))),
        (TypeError, lambda: file.lock(0.5, 1)),
        (TypeError, lambda: file.write(0, "text")),
    ]:
        with pytest.raises(expected_type):
            call()
    client.close()
    with pytest.raises(rangefs.ClientClosedError):
        client.open("ledger")


def test_unreachable_server_raises_connection_failed():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unused.getsockname()[1]}"
        with pytest.raises(rangefs.ConnectionFailedError, match=address):
            rangefs.Client(address, connect_timeout=0.2)


def test_example_posts_amounts(server):
    command = [sys.executable, SOURCE_DIRECTORY / "examples/ledger.py", server.address, "a", "2"]
    assert run_program(*command, "100") == "100\n"
    assert run_program(*command, "-130") == "-30\n"


def test_open_and_lock_returns_the_record(client, other_client):
    client.open("records", "x+").write(0, b"0123456789")
    file, lock, record = other_client.open_and_lock("records", 4, 8)
    assert record == b"456789"
    with pytest.raises(rangefs.LockConflictError):
        client.open_and_lock("records", 4, 8, timeout=0)
    lock.write_and_release(b"new")
    assert client.open_and_lock("records", 4, 3, "r", shared=True)[2] == b"new"
    file.close()
