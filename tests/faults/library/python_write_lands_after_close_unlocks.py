#!/usr/bin/env python3
"""Python's File.close() releases other threads' locks while their writes still succeed.

Two processes increment counters, each under an exclusive lock. The main thread of one closes the
File to stop its workers. No fault is injected. With --control it closes the Client instead.
"""

from harness import IS_CONTROL, ClientProcess, Server, run_scenario

ROUND_COUNT = 300
WORKERS = """
RECORD_COUNT = 8
acknowledged = []  # (record index, new value) of each transaction that raised nothing.
is_stopping = False

def increment_counter(ledger, index):
    try:
        while not is_stopping:
            with ledger.lock(index * 4096, 4096):
                value = int.from_bytes(ledger.read(index * 4096, 8), "little") + 1
                time.sleep(0.002)
                ledger.write(index * 4096, value.to_bytes(8, "little"))
            acknowledged.append((index, value))
    except OSError:
        pass

def start_workers(ledger):
    threads = [
        threading.Thread(target=increment_counter, args=(ledger, index))
        for index in range(RECORD_COUNT)
    ]
    for thread in threads:
        thread.start()
    return threads

def run_round(address, closes_client):
    with rangefs.Client(address) as round_client:
        ledger = round_client.open("ledger")
        threads = start_workers(ledger)
        time.sleep(0.05)
        (round_client if closes_client else ledger).close()
        for thread in threads:
            thread.join()
"""


def check_no_increment_is_lost():
    server = Server()
    closer, other_user = ClientProcess(), ClientProcess()
    for process in (closer, other_user):
        process.run_source(WORKERS)
    other_user.run_source(
        "ledger = client.open('ledger', 'c+'); ledger.set_size(RECORD_COUNT * 4096)"
    )
    other_user.run_source("threads = start_workers(ledger)")
    for _ in range(ROUND_COUNT):
        closer.run_source(f"run_round({server.address!r}, {IS_CONTROL})")
    other_user.run_source("is_stopping = True\nfor thread in threads: thread.join()")
    acknowledged = closer.run_source("acknowledged") + other_user.run_source("acknowledged")
    lost_count = len(acknowledged) - len(set(acknowledged))
    return (
        lost_count == 0,
        "no two acknowledged increments of a counter produce the same value",
        f"{lost_count} of {len(acknowledged)} increments were lost in {ROUND_COUNT} closes",
    )


if __name__ == "__main__":
    run_scenario(check_no_increment_is_lost)
