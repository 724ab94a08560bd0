#!/usr/bin/env python3
"""A truncation that was pending during a partition erases the next lock holder's stable write.

A program holds a lock on one file and rewrites another. Its call starts while the lock is valid,
and waits during a partition of more than a lease. With --control the partition ends within the
lease.
"""

import functools

import harness
import pending_calls

CALLS = [
    ("library", "client.open(path, 'w+').close()"),
    ("library", "with client.open(path, 'w+') as file: file.write(0, b'stale')"),
    ("mount", "with open(path, 'w') as file: file.write('stale')"),
    ("mount", "os.truncate(path, 0)"),
]

harness.run_scenario(functools.partial(pending_calls.check_pending_calls, calls=CALLS))
