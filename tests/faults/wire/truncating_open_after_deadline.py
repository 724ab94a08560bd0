#!/usr/bin/env python3
"""An OPEN that truncates (UNCHECKED4, size 0) ignores an expired SET_DEADLINE, and stores no
TAG_CALL record.

The control truncates with SETATTR.
"""

from harness import IS_CONTROL, Server, run_scenario
import wire_format as wire

EXTENSIONS, TAG_CALL, FIND_CALL, SET_DEADLINE = 0x52460000, 0x52460010, 0x52460011, 0x52460026


def check_truncation() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        client = server.connect_client()
        client.call([wire.Operation(EXTENSIONS, wire.pack_uint64(wire.UINT64_MAX))])
        file = client.open_file(b"ledger", create=True)
        file.write_data(0, b"posted")
        arguments = (
            wire.pack_uint32(0, wire.SHARE_BOTH, 0)
            + wire.pack_uint64(0)
            + wire.pack_opaque(b"other")
            + wire.pack_uint32(1, 0)
            + wire.pack_attributes({wire.ATTR_SIZE: wire.pack_uint64(0)})
            + wire.pack_claim_name(b"ledger")
        )
        truncation = [wire.PUTROOTFH, wire.Operation(wire.Opcode.OPEN, arguments)]
        if IS_CONTROL:
            truncation = [wire.build_putfh(file.handle), wire.build_truncate(file.stateid, 0)]
        deadline = wire.Operation(SET_DEADLINE, wire.pack_uint64(1), wire.Reader.read_uint64)
        status = wire.format_status(client.call_once([deadline, *truncation]).status)
        data = file.read_data(0, 100)
        client.call_once([wire.Operation(TAG_CALL, wire.pack_uint64(77)), *truncation])
        find_call = wire.Operation(
            FIND_CALL, wire.pack_uint32(0) + wire.pack_uint64(77), wire.Reader.read_uint32
        )
        is_found = bool(client.call([find_call]).results[FIND_CALL])
        expected = "status DELAY, data b'posted', call record found: True"
        actual = f"status {status}, data {data!r}, call record found: {is_found}"
        return actual == expected, expected, actual


run_scenario(check_truncation)
