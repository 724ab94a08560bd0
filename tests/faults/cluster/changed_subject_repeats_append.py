#!/usr/bin/env python3
"""A client whose certificate gets another subject must not repeat an append that has run.

The reply to the append is lost in a switchover. The new primary keeps call records by identity, so
it finds none for the new subject.

--control   the new certificate has the same subject
"""

import shutil
import subprocess

from certificates import Certificates
from cluster_harness import IS_CONTROL, Cluster, drop_packets, wait_until
from common import report_scenario

LEASE_SECONDS = 6

cluster = Cluster(["main"], [f"--lease-seconds={LEASE_SECONDS}"])
certificates = Certificates(cluster)


def install_certificate(name):
    for suffix in ("pem", "key"):
        shutil.copy(cluster.get_path(f"{name}.{suffix}"), cluster.get_path(f"jobs.{suffix}"))


def check_append():
    group = cluster.root
    certificates.issue_certificate("old", "-subj /CN=jobs")
    certificates.issue_certificate("new", "-subj /CN=" + ("jobs" if IS_CONTROL else "batch"))
    install_certificate("old")
    cluster.start_cluster()
    group.move_primary(group.members[1])
    options = "tls_ca={},tls_cert={},tls_key={}".format(*certificates.list_client_paths("jobs"))
    cluster.spawn_mount(
        group.get_addresses(), "mount", ["-o", options], group=cluster.allocate_gid()
    )
    mount_gid = cluster.last_gid
    job, reader = cluster.start_agent("job"), cluster.start_agent("reader")
    path = cluster.get_path("mount", "ledger")
    job.run_source(f"ledger = os.open({path!r}, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o666)")
    paths = certificates.list_client_paths("old")
    reader.run_source(f"client = rangefs.Client(addresses, tls=rangefs.TlsOptions(*{paths}))")

    # The mount gets neither the reply nor a new connection to that member.
    primary = group.members[1]
    rows = primary.run_admin("clients").stdout.splitlines()
    fields = next(row for row in rows if "mount on" in row).split()
    mount_port = next(field for field in fields if field.startswith("127.")).partition(":")[2]
    drop_packets(f"meta skgid {mount_gid} tcp flags syn ip daddr {primary.host}")
    install_certificate("new")
    # A restart ends the idle connection that has the previous certificate.
    group.members[0].stop_server()
    group.members[0].start_server()
    # Only in one direction, so that the append arrives even after the reply to a lease renewal.
    rules = "add table ip replies\n"
    rules += "add chain ip replies output { type filter hook output priority 0; }\n"
    rules += f"add rule ip replies output tcp sport 2049 tcp dport {mount_port} drop\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True, timeout=10)
    call = job.start_source(
        "try: result = os.write(ledger, b'record;')\n"
        "except OSError as error: result = os.strerror(error.errno)"
    )
    wait_until(lambda: reader.run_source("client.get_attributes('ledger').size") == "7")
    group.move_primary(group.members[0])
    call.wait_for_result(10 * LEASE_SECONDS)
    actual = job.run_source("result"), reader.run_source("client.open('ledger', 'r').read(0, 100)")
    expected = "7" if IS_CONTROL else "'Input/output error'", "b'record;'"
    return actual == expected, expected, actual


report_scenario(check_append, cluster)
