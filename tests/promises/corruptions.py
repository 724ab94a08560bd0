"""Changes to a correct record of calls, one for each check that the checker must then fail."""

import dataclasses

from checker import Checker, Fault


def list_corruptions(checker):
    """Yields (check, changed calls, faults)."""
    faults = checker.faults
    first_fault_time = faults[0].start

    def find_call(operation, **members):
        return next(
            call
            for call in checker.by_operation[operation]
            if call["status"] == "OK" and members.items() <= call.items()
        )

    write = find_call("write", is_stable=True)
    lock = checker.calls[write["lock_id"]]
    final_read = [
        read
        for read in checker.by_operation["read"]
        if (read["path"], read["record"]) == (write["path"], write["record"])
    ][-1]
    yield "exclusion", [{**lock, "id": "extra.0", "client": "extra"}], faults
    yield "retention", [{**write, "status": "EIO"}], faults
    yield "refusal", [{**lock, "id": "extra.0", "status": "GRACE"}], faults
    yield "durability", [{**write, "id": "extra.0", "value": "1 extra.0"}], faults
    stale_read = {**final_read, "id": "extra.0", "start": first_fault_time, "value": "0 initial"}
    yield "read", [stale_read], faults
    yield "wait", [{**find_call("open"), "start": write["start"] - 10}], faults
    outage = dataclasses.replace(checker.server_faults[0], start=0, max_outage_seconds=10)
    yield "availability", [], [outage, *faults]
    isolation = [lock["start"] - checker.lease_seconds - 1, lock["end"] + 1]
    partition = Fault("partition_client", *isolation, client=lock["client"], isolation=isolation)
    yield "deadline", [], [partition, *faults]

    # Neither another client's fault nor another group's outage excuses a bystander's call.
    lease_seconds = checker.lease_seconds
    interval = write["end"] - 1.2 * lease_seconds, write["end"] + 1
    drop = Fault("drop_replies", *interval, client="extra", may_revoke=True)
    yield "retention", [{**write, "status": "EIO"}], [drop, *faults]
    yield "retention", [{**lock, "id": "extra.0", "status": "EIO"}], [drop, *faults]
    interval = lock["end"] - 3 * lease_seconds, lock["end"]
    other_write = {**write, "id": "extra.1", "path": "/other/file"}
    late_lock = {**lock, "id": "extra.0", "client": "extra", "start": interval[0] + lease_seconds}
    outage = Fault("stop_all_servers", *interval, volume="/other")
    yield "wait", [other_write, late_lock], [outage, *faults]

    # The holder is stopped, and a successor gets its lock just after or just before the deadline.
    stop = Fault("stop_client", write["end"] + 1e-6, client=lock["client"], may_revoke=True)
    volume = write["path"].rpartition("/")[0]
    deadline = checker.get_lease_deadline(stop, volume)
    for check, grant_time in ("fencing", deadline + 0.01), ("exclusion", deadline - 0.01):
        late_times = {"start": deadline + 1, "end": deadline + 1}
        path = {"path": f"{volume}/extra"}
        late_lock = {**lock, **path, "id": "late.0"}
        successor = {**late_lock, "id": "extra.0", "client": "extra", "end": grant_time}
        late_write = {**write, **path, **late_times, "id": "late.1", "lock_id": "late.0"}
        yield check, [late_lock, successor, late_write], [stop, *faults]

    # A refused write reports the loss. The fence covers the files from before it, and no others.
    # These calls follow all others, and are of another client.
    time = max(call["start"] for call in checker.calls.values()) + 100

    def make_call(template, call_id, offset_seconds, path, **members):
        times = {"start": time + offset_seconds, "end": time + offset_seconds}
        return {**template, **times, "id": call_id, "client": "late", "path": path, **members}

    open_call = find_call("open")
    guard, data = f"{volume}/extra", "/other/extra"
    stop = Fault("stop_client", time + 1, time + 3, client="late", may_revoke=True)
    report = [
        make_call(open_call, "late.0", 0, guard),
        make_call(lock, "late.1", 0, guard, open_id="late.0"),
        make_call(open_call, "extra.0", 2, guard, client="extra"),
        make_call(lock, "extra.1", 2, guard, client="extra", open_id="extra.0"),
        make_call(write, "late.2", 3.02, guard, open_id="late.0", lock_id="late.1", status="EIO"),
    ]
    for check, open_seconds, status in ("fencing", 0, "OK"), ("retention", 3.03, "EIO"):
        data_calls = [
            make_call(open_call, "late.3", open_seconds, data),
            make_call(lock, "late.4", 4, data, open_id="late.3", status=status),
        ]
        yield check, report + data_calls, [stop, *faults]


def list_undetected_corruptions(checker):
    """Returns the checks that accept their corruption. `checker` must have found no violation."""
    undetected_checks = []
    for check, changed_calls, faults in list_corruptions(checker):
        calls = checker.calls | {call["id"]: call for call in changed_calls}
        if check not in Checker(calls, faults, checker.lease_seconds).run_checks():
            undetected_checks.append(check)
    return undetected_checks
