#!/usr/bin/env python3
"""The private extensions of a 0.3.0 library are refused, and the log names the upgrade step.

With --control the client asks for those of 0.4.0, which are granted without a warning.
"""

from harness import IS_CONTROL, Server, run_scenario, poll_until
import wire_format as wire

EXTENSIONS = 0x52460000
FEATURES = 0x76317773 if IS_CONTROL else 0x76117773
UPGRADE_STEP = "upgrade the client to 0.4.0 or later"


def check_negotiation():
    with Server() as server:
        request = wire.Operation(EXTENSIONS, wire.pack_uint64(FEATURES))
        is_refused = server.connect_client().call([request]).status != wire.Status.OK
        is_logged = is_refused and poll_until(
            lambda: UPGRADE_STEP in server.read_log_tail(4000)
            and any(event["event"] == "outdated_client" for event in server.read_audit_events()),
            30,
        )
        expected = (not IS_CONTROL, not IS_CONTROL)
        return (is_refused, is_logged) == expected, str(expected), f"{is_refused=} {is_logged=}"


run_scenario(check_negotiation)
