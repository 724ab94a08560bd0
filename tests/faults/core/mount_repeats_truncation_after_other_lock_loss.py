#!/usr/bin/env python3
"""A mount repeats an executed open with O_TRUNC when another of its processes loses a lock.

The mount is cut off after the server has truncated the report. Another client sees the empty file
and writes it. With --control the other process holds no lock.
"""

import harness

SETATTR_RESULT = (34).to_bytes(4, "big") + bytes(4)


def check_report(environment, is_control):
    environment.start_server("--lease-seconds", 3)
    proxy = harness.Proxy()
    mount_point, _ = environment.start_mount("mount", proxy.address)
    locker, opener = environment.start_agent(), environment.start_agent()
    writer = environment.start_client("writer")
    writer.run_source("report = client.open('report', 'x+'); report.write(0, b'initial')")
    locker.run_source(f"guard = os.open('{mount_point}/job.lock', os.O_RDWR | os.O_CREAT)")
    if not is_control:
        locker.run_source("fcntl.lockf(guard, fcntl.LOCK_EX)")

    def withhold_reply(record, is_from_client):
        if not is_from_client and SETATTR_RESULT in record:
            proxy.is_partitioned = True
            proxy.on_record = lambda record, is_from_client: None

    proxy.on_record = withhold_reply
    opener.send_source(f"os.open('{mount_point}/report', os.O_WRONLY | os.O_TRUNC)")
    harness.wait_until(lambda: writer.run_source("report.get_size()") == 0, 10, "the truncation")
    writer.run_source("report.write(0, b'current'); client.open('job.lock').lock()")
    proxy.is_partitioned = False
    error = opener.receive_reply(15)["error"]
    content = writer.run_source("report.read(0, 100).decode()")
    return (
        content == "current",
        "one truncation, so the report has 'current'",
        f"the open gave {error or 'success'}, and the report has {content!r}",
    )


harness.run_scenario(check_report)
