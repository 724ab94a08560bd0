#!/usr/bin/env python3
"""Under a rule with paths, each request on a file takes time in proportion to links times depth.

The server's CPU time for links at depth 600 is compared with that for as many links at depth 1.
The control has depth 1 in both.
"""

from pathlib import Path

from harness import IS_CONTROL, Server, run_scenario
import nfs_client
import wire_format as wire

LINK = 11
DEPTH, LINK_COUNT, REQUEST_COUNT = 600, 1000, 200
nfs_client.FORE_CHANNEL = wire.ChannelLimits(2**20, 2**20, 65536, 1024, 16)


def create_linked_file(client: nfs_client.Client, name: bytes, depth: int) -> wire.Operation:
    put_file = wire.build_putfh(client.open_file(name + b".ledger", create=True).handle)
    reply = client.call([wire.PUTROOTFH, *[wire.build_mkdir(name, 0o755)] * depth, wire.GETFH])
    links = [
        wire.Operation(LINK, wire.pack_opaque(b"%d" % index), lambda reader: reader.read_fixed(20))
        for index in range(LINK_COUNT)
    ]
    put_directory = wire.build_putfh(reply.results[wire.Opcode.GETFH])
    nfs_client.expect_status(client.call([put_file, wire.SAVEFH, put_directory, *links]), "LINK")
    return put_file


def measure_cpu_ticks(server: Server, put_file: wire.Operation) -> int:
    def read_ticks() -> int:
        return int(Path(f"/proc/{server.process.pid}/stat").read_text().split()[13])

    client = server.connect_client()
    start_ticks = read_ticks()
    for _ in range(REQUEST_COUNT):
        reply = client.call([put_file, wire.build_getattr(wire.ATTR_SIZE)])
        nfs_client.expect_status(reply, "GETATTR")
    return read_ticks() - start_ticks


def check_cpu_time() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        client = server.connect_client()
        files = [
            create_linked_file(client, b"flat", 1),
            create_linked_file(client, b"deep", 1 if IS_CONTROL else DEPTH),
        ]
        forbidden = create_linked_file(client, b"deeper", 2)
        server.write_config(
            '[[client]]\nnetwork = "127.0.0.1"\nread_only_paths = ["/flat", "/deep"]\n'
        )
        server.run_admin("reload").check_returncode()
        reply = server.connect_client().call([forbidden, wire.build_getattr(wire.ATTR_SIZE)])
        if reply.status == wire.Status.OK:
            return False, "no access below /deeper", "GETATTR succeeded"
        flat, deep = (measure_cpu_ticks(server, put_file) for put_file in files)
        return deep < 10 * flat + 50, "similar CPU time", f"clock ticks: {flat=} {deep=}"


run_scenario(check_cpu_time)
