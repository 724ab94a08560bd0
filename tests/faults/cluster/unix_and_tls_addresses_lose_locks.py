#!/usr/bin/env python3
"""A mount with a member's Unix socket and the others' TLS addresses changes identity at a failover.

Such a list is how the packaged service, which cannot use `serve --mount`, gives batch jobs a mount
that survives a failover. A job holds a lock while the primary moves to the mount's own host.

--append    the job has no lock, and the reply to its append is lost in that switchover
--control   the mount has the TCP addresses of all members
"""

import sys

from certificates import Certificates
from cluster_harness import IS_CONTROL, Cluster, drop_packets, wait_until
from common import report_scenario

LEASE_SECONDS = 6
APPENDS = "--append" in sys.argv

cluster = Cluster(["main"], [f"--lease-seconds={LEASE_SECONDS}"])
certificates = Certificates(cluster)


def check_switchover():
    group = cluster.root
    local_member, remote_member = group.members[:2]
    socket_address = "unix:" + cluster.get_path("nfs.sock")
    local_member.extra_arguments = [f"--listen={socket_address}"]
    certificates.issue_certificate("jobs", "-subj /CN=jobs")
    cluster.start_cluster()
    group.move_primary(remote_member)
    addresses = group.get_addresses().split(",")
    if not IS_CONTROL:
        addresses[0] = socket_address
    paths = certificates.list_client_paths("jobs")
    options = "tls_ca={},tls_cert={},tls_key={}".format(*paths)
    cluster.spawn_mount(",".join(addresses), "mount", ["-o", options], group=cluster.allocate_gid())
    mount_gid = cluster.last_gid
    job, reader = cluster.start_agent("job"), cluster.start_agent("reader")
    path = cluster.get_path("mount", "ledger")
    job.run_source(f"ledger = os.open({path!r}, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o666)")
    reader.run_source(f"client = rangefs.Client(addresses, tls=rangefs.TlsOptions(*{paths}))")

    if APPENDS:
        # Neither the connection nor a new one brings the reply.
        drop_packets(f"meta skgid {mount_gid} tcp flags syn ip daddr {remote_member.host}")
        mount_port = find_mount_port(remote_member)
        drop_packets(f"tcp sport 2049 tcp dport {mount_port}", table_name="replies")
        call = job.start_source("os.write(ledger, b'record;')")
        wait_until(lambda: reader.run_source("client.get_attributes('ledger').size") == "7")
        group.move_primary(local_member)
        outcome = call.wait_for_result(4 * LEASE_SECONDS)
    else:
        job.run_source("fcntl.lockf(ledger, fcntl.LOCK_EX)")
        group.move_primary(local_member)
        outcome = job.try_source("os.write(ledger, b'record;')", 4 * LEASE_SECONDS)
    actual = outcome, reader.run_source("client.open('ledger', 'r').read(0, 100)")
    expected = "7", "b'record;'"
    return actual == expected, expected, actual


def find_mount_port(primary):
    rows = primary.run_admin("clients").stdout.splitlines()
    row = next(row for row in rows if "mount on" in row)
    return next(field for field in row.split() if field.startswith("127.")).partition(":")[2]


report_scenario(check_switchover, cluster)
