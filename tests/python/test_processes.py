"""Deadlocks, killed programs, suspension and sparse files, through the Python package."""

import errno
import subprocess
import sys

import pytest

import rangefs

# Locks the first file, and after a line of input the second.
LOCKER = """
import sys, rangefs
with rangefs.Client(sys.argv[1]) as client:
    first = client.open(sys.argv[2], "c+")
    with first.lock():
        print("locked", flush=True)
        input()
        try:
            client.open(sys.argv[3]).lock()
            print("granted")
        except rangefs.DeadlockError as error:
            print(error.errno)
"""


def start_locker(address, first_path, second_path):
    process = subprocess.Popen(
        [sys.executable, "-c", LOCKER, address, first_path, second_path],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert process.stdout.readline() == "locked\n"
    return process


def test_one_of_two_deadlocked_programs_gets_an_error(server):
    processes = [start_locker(server.address, *paths) for paths in ("ab", "ba")]
    try:
        for process in processes:
            print(file=process.stdin, flush=True)
        outputs = sorted(process.communicate(timeout=60)[0] for process in processes)
        assert outputs == [f"{errno.EDEADLK}\n", "granted\n"]
    finally:
        for process in processes:
            process.kill()


WRITING_HOLDER_SCRIPT = """
import sys, threading, time, rangefs
ledger = rangefs.Client(sys.argv[1]).open("ledger", "c+")
with ledger.lock():
    waiter = threading.Thread(target=lambda: print("granted" if ledger.lock() else ""))
    waiter.start()
    end_time = time.monotonic() + 8
    while time.monotonic() < end_time:
        ledger.write(0, b"entry")
waiter.join()
"""


def test_no_deadlock_error_while_the_holding_thread_writes(server):
    result = subprocess.run([sys.executable, "-c", WRITING_HOLDER_SCRIPT, server.address],
                            capture_output=True, text=True, timeout=120, check=False)
    assert (result.stdout, result.stderr) == ("granted\n", "")


def test_successor_of_a_killed_program_continues(server):
    with start_locker(server.address, "ledger", "") as process:
        process.kill()
    with rangefs.Client(server.address) as client:
        client.open("ledger", timeout=30).lock(timeout=0)


def test_suspended_client_holds_its_lock_without_a_delegation(server):
    with rangefs.Client(server.address) as laptop, rangefs.Client(server.address) as clerk:
        ledger = laptop.open("ledger", "c+")
        ledger.lock()
        laptop.prepare_for_suspend(timeout=60)
        assert not ledger.is_delegated
        with pytest.raises(rangefs.LockConflictError):
            clerk.open("ledger").lock(timeout=0)
        laptop.resume()
        assert laptop.open("notes", "c+").is_delegated


def test_sparse_file(server):
    with rangefs.Client(server.address) as client, client.open("ledger", "c+") as ledger:
        ledger.allocate(0, 1 << 20)
        ledger.write(0, b"x" * 12288)
        ledger.deallocate(0, 4096)
        assert ledger.get_size() == 1 << 20
        assert ledger.read(4095, 2) == b"\0x"
        assert (ledger.find_data(), ledger.find_hole(4096)) == (4096, 12288)
        assert ledger.find_data(12288) is None
