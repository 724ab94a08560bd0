#!/usr/bin/env python3
"""A rename or removal that was pending during a partition destroys the next lock holder's file.

The call starts while the program's lock is valid, long before its client learns of the loss, and
waits during a partition of more than a lease. With --control the partition ends within the lease.
"""

import functools

import harness
import pending_calls

CALLS = [
    ("library", "client.rename(path + '.new', path)"),
    ("library", "client.remove(path)"),
    ("mount", "os.rename(path + '.new', path)"),
    ("mount", "os.unlink(path)"),
]

harness.run_scenario(functools.partial(pending_calls.check_pending_calls, calls=CALLS))
