"""A raw client that presents itself to each group as the same boot of a Linux host."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).parent.parent / "wire"))
import nfs_client  # noqa: E402
import wire_format as wire  # noqa: E402

LEASE_SECONDS = 5


def connect_kernel_client(member, host_name=b"desktop"):
    nfs_client.LOOPBACK = member.host
    client = nfs_client.Client(2049, LEASE_SECONDS)
    client.request_timeout = 40
    client.answers_probes = True
    client.credentials = wire.Credentials(1000, 1000)
    # A verifier is a boot time in nanoseconds, so each host has its own.
    client._owner, client._verifier = b"Linux NFSv4.1 " + host_name, host_name.ljust(8)[:8]
    client.establish_session()
    client.complete_reclaim()
    return client


def create_file(client, volume, name):
    root, *request = client.build_open_request(name, create_mode=0o666)
    reply = client.call([root, wire.build_lookup(volume), *request], nfs_client.RETRY_LATER)
    return client.adopt_open(nfs_client.expect_status(reply, "OPEN"))
