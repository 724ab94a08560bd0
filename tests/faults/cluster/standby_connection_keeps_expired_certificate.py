#!/usr/bin/env python3
"""A client's idle connections to the standbys keep the certificate that it has since renewed.

The client's files are replaced, with the same subject, before the old certificate expires. At the
expiry it reconnects to the primary with the new one. A later switchover must keep its lock.

--new-authority   the old certificate does not expire, but its authority is removed
--control         the client starts with the new certificate
"""

import shutil
import sys
import time

from certificates import DAY_SECONDS, Certificates
from cluster_harness import IS_CONTROL, Cluster
from common import report_scenario

LEASE_SECONDS = 10
VALIDITY_SECONDS = 10
REMOVES_AUTHORITY = "--new-authority" in sys.argv

cluster = Cluster(["main"], [f"--lease-seconds={LEASE_SECONDS}"])
certificates = Certificates(cluster)


def install_client_certificate(name):
    for suffix in ("pem", "key"):
        shutil.copy(cluster.get_path(f"{name}.{suffix}"), cluster.get_path(f"desktop.{suffix}"))


def start_client(name):
    agent = cluster.start_agent(name)
    paths = certificates.list_client_paths(name)
    agent.run_source(f"client = rangefs.Client(addresses, tls=rangefs.TlsOptions(*{paths}))")
    return agent


def check_switchover_after_renewal():
    group = cluster.root
    certificates.issue_certificate("new", "-subj /CN=desktop-17")
    certificates.issue_certificate("clerk", "-subj /CN=clerk")
    cluster.start_cluster()
    group.move_primary(group.members[0])

    validity_seconds = DAY_SECONDS if REMOVES_AUTHORITY else VALIDITY_SECONDS
    certificates.issue_certificate("old", "-subj /CN=desktop-17", "old-ca", validity_seconds)
    expiry_time = time.monotonic() + VALIDITY_SECONDS
    install_client_certificate("new" if IS_CONTROL else "old")
    desktop = start_client("desktop")
    desktop.run_source("ledger = client.open('ledger', 'c+'); lock = ledger.lock(0, 4096)")
    time.sleep(4)  # The connections to the standbys follow within 1.5 s.
    install_client_certificate("new")
    if REMOVES_AUTHORITY:
        certificates.trust_authorities("ca")
        for member in group.members:
            member.run_admin("reload").check_returncode()
    time.sleep(2 + (0 if REMOVES_AUTHORITY else max(expiry_time - time.monotonic(), 0)))
    desktop.run_source("ledger.write(0, b'before')")
    print("reconnect_count:", desktop.run_source("client.get_statistics().reconnect_count"))

    group.move_primary(group.members[1])
    write_outcome = desktop.try_source("ledger.write(0, b'after')", 2 * LEASE_SECONDS)
    lock_outcome = start_client("clerk").try_source(
        "bool(client.open('ledger', 'r').lock(0, 4096, shared=True, timeout=0))"
    )
    is_correct = write_outcome == "None" and "LockConflictError" in lock_outcome
    actual = f"write: {write_outcome}; the other client's lock: {lock_outcome}"
    return is_correct, "the write succeeds, and another client's lock is refused", actual


report_scenario(check_switchover_after_renewal, cluster)
