#!/usr/bin/env python3
"""CHECK_EPOCH with an epoch that never ran makes `health` report lost changes until a restart.

The caller is an ordinary user of a read-only client. With --control it names no epoch.
"""

from harness import IS_CONTROL, Server, run_scenario
import wire_format as wire

EXTENSIONS, CHECK_EPOCH = 0x52460000, 0x52460080
RULE = '[[client]]\nnetwork = "127.0.0.1"\nread_only = true\n'


def check_health():
    with Server(config=RULE) as server:
        client = server.connect_client()
        client.call([wire.Operation(EXTENSIONS, wire.pack_uint64(wire.UINT64_MAX))])
        previous_epoch = wire.pack_uint32(1) + wire.pack_uint64(2) + b"x" * 16
        arguments = (wire.pack_uint32(0) if IS_CONTROL else previous_epoch) + wire.pack_uint64(0)
        assert client.call([wire.Operation(CHECK_EPOCH, arguments)]).status == wire.Status.OK
        health = server.run_admin("health").stdout
        return "lacks acknowledged changes" not in health, "no report of lost changes", health


run_scenario(check_health)
