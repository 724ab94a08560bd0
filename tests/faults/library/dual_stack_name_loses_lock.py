#!/usr/bin/env python3
"""A client never tries a host name's second address while the first is silent.

The name has an IPv6 and an IPv4 address, and the server listens on both. IPv6 packets are dropped,
and the server restarts. With --control they are refused instead.
It needs its own mount and network namespaces.
"""

import os
import subprocess

from harness import (
    IS_CONTROL,
    LEASE_SECONDS,
    SERVER_PORT,
    ClientProcess,
    Server,
    make_temporary_directory,
    run_scenario,
)

NAMED_ADDRESS = f"ledgers.test:{SERVER_PORT}"


def define_host_name():
    path = os.path.join(make_temporary_directory(), "hosts")
    with open(path, "w") as hosts:
        hosts.write("::1 ledgers.test\n127.0.0.1 ledgers.test localhost\n")
    subprocess.run(["mount", "--bind", path, "/etc/hosts"], check=True)
    os.environ["RESOLV_MULTI"] = "on"


def block_ipv6():
    verdict = "reject with tcp reset" if IS_CONTROL else "drop"
    rules = f"""table ip6 faults {{
        chain input {{ type filter hook input priority 0; tcp dport {SERVER_PORT} {verdict}; }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_second_address():
    define_host_name()
    server = Server("--listen", f"[::1]:{SERVER_PORT}")
    holder = ClientProcess(NAMED_ADDRESS)
    holder.run_source("ledger = client.open('ledger', 'c+'); lock = ledger.lock(0, 4096)")
    block_ipv6()
    server.restart()
    new_client, competitor = ClientProcess(), ClientProcess()
    new_client.send_source(f"rangefs.Client({NAMED_ADDRESS!r}).close()")
    lock_status, _ = competitor.try_source(
        f"result = client.open_and_lock('ledger', 0, 4096, timeout={LEASE_SECONDS + 5})"
    )
    expected = "connect by name: ok; conflicting lock: WaitTimeoutError"
    actual = f"connect by name: {new_client.receive_result()[0]}; conflicting lock: {lock_status}"
    return actual == expected, expected, actual


if __name__ == "__main__":
    run_scenario(check_second_address)
