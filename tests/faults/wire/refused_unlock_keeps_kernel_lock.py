#!/usr/bin/env python3
"""A kernel client unlocks while it has no rule. Once it has one again, it keeps that lock for ever.

A raw client does what Linux does: it never repeats the refused LOCKU. The control keeps its rule
and its connection.
"""

import contextlib

from harness import IS_CONTROL, Server, run_scenario
import wire_format as wire

RELEASED, KEPT, ADDED = (wire.ByteRange(index * 8192, 4096) for index in range(3))


def check_locks() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.2 desktop")
        kernel.stop_renewing()
        file = kernel.open_file(b"ledger", create=True)
        file.acquire_lock(RELEASED)
        file.acquire_lock(KEPT)

        def allow_only(address: str) -> None:
            server.write_config(f'[[client]]\nnetwork = "{address}"\n')
            server.run_admin("reload").check_returncode()
            if not IS_CONTROL:
                kernel.reconnect_session(bind=False)

        allow_only("127.0.0.1" if IS_CONTROL else "127.9.0.1")
        with contextlib.suppress(wire.RpcError):
            file.release_lock(RELEASED)
        allow_only("127.0.0.1")
        file.acquire_lock(ADDED)
        other = server.connect_client().open_file(b"ledger")
        actual = [wire.format_status(other.request_lock(part).status) for part in (RELEASED, KEPT)]
        return actual == ["OK", "DENIED"], "['OK', 'DENIED']", str(actual)


run_scenario(check_locks)
