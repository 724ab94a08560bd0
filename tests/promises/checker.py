"""Checks recorded calls against docs/guarantees.md. It uses no deadline that the product reports.

All times are CLOCK_MONOTONIC seconds. A call without a result has the status "UNFINISHED".
"""

import collections
import dataclasses
import functools
import json
import math

# Scheduling and disk delays that are accepted on top of a promised time limit.
TOLERANCE_SECONDS = 2.5
# The library commits an unstable write after 1 s.
COMMIT_SECONDS = 1 + TOLERANCE_SECONDS
ASYNCHRONOUS_CLOSE_SECONDS = 0.5
# The time that a resumed holder may need to return a delegation.
RETURN_SECONDS = 0.1
# After a partition, TCP needs its next retransmission to notice.
RECONNECT_SECONDS = 1.5


@dataclasses.dataclass(eq=False)
class Fault:
    name: str
    start: float
    end: float = math.inf
    client: str = ""
    """The client that was stopped or killed."""
    process: str = ""
    """The worker that was killed."""
    may_revoke: bool = False
    """Whether `client` was silent for longer than the lease."""
    volume: str | None = None
    """The volume whose servers were affected."""
    max_outage_seconds: float = math.inf
    """Limit for the time without an acknowledged write on `volume`."""
    isolation: list[float] | None = None
    """The start and end of an interval in which `client` ran but reached no server."""

    def get_recovery_seconds(self):
        """The last part of the fault, in which the server may hear from the client."""
        if self.name == "drop_replies":
            return self.end - self.start
        return RECONNECT_SECONDS if self.name == "partition_client" else 0


def read_calls(output_directory):
    """Returns the calls by ID."""
    calls = {}
    for path in output_directory.glob("*.calls"):
        for line in path.read_text().split("\n")[:-1]:
            event = json.loads(line)
            calls.setdefault(event["id"], {"end": math.inf, "status": "UNFINISHED"}).update(event)
    return calls


def get_volume(call):
    return call["path"].rpartition("/")[0]


def get_process(call):
    return call["id"].partition(".")[0]


def group_calls(calls, get_key):
    groups = collections.defaultdict(list)
    for call in calls:
        groups[get_key(call)].append(call)
    return groups


def is_conflicting(first, second):
    is_shared = first["is_shared"] and second["is_shared"]
    return not is_shared and not set(first["records"]).isdisjoint(second["records"])


def list_overlaps(intervals):
    """Yields each pair of conflicting locks whose (start, end, lock) tuples overlap, in order."""
    active = []
    for interval in sorted(intervals, key=lambda interval: interval[0]):
        active = [earlier for earlier in active if earlier[1] > interval[0]]
        for earlier in active:
            if is_conflicting(earlier[2], interval[2]):
                yield earlier[2], interval[2]
        active.append(interval)


class Checker:
    def __init__(self, calls, faults, lease_seconds):
        self.calls = calls
        self.faults = faults
        self.lease_seconds = lease_seconds
        # The earliest time after its last renewal at which a client stops using its locks.
        self.deadline_seconds = lease_seconds * 0.8
        self.violations = collections.defaultdict(list)
        self.revoked_lock_ids = set()
        self.counts = collections.Counter()
        ordered_calls = sorted(calls.values(), key=lambda call: call["start"])
        self.by_operation = group_calls(ordered_calls, lambda call: call["operation"])
        self.by_file = group_calls(ordered_calls, lambda call: (call["operation"], call["path"]))
        self.close_times = {call["open_id"]: call["end"] for call in self.by_operation["close"]}
        self.by_lock = group_calls(ordered_calls, lambda call: call.get("lock_id"))
        self.acknowledged_writes = group_calls(
            (call for call in self.by_operation["write"] if call["status"] == "OK"), get_volume
        )
        # An open that writes successfully after a fault was not revoked by it.
        self.last_write_times = {
            write["open_id"]: write["start"]
            for writes in self.acknowledged_writes.values()
            for write in writes
        }
        self.server_faults = [fault for fault in faults if fault.volume is not None]
        self.revoking_faults = [fault for fault in faults if fault.may_revoke]
        self.kills = {fault.process: fault for fault in faults if fault.process}

    def report_violation(self, promise, message, *calls):
        self.violations[promise].append("\n    ".join([message, *map(json.dumps, calls)]))

    def run_checks(self):
        for locks in group_calls(self.by_operation["lock"], lambda call: call["path"]).values():
            self.check_exclusion(locks)
            self.check_refusals(locks)
        self.check_errors()
        self.check_fenced_files()
        self.check_deadlines()
        accesses = self.by_operation["read"] + self.by_operation["write"]
        for calls in group_calls(accesses, lambda call: (call["path"], call["record"])).values():
            self.check_record(calls)
        self.check_waits()
        self.check_availability()
        return self.violations

    def find_revoking_faults(self, call):
        """Returns the faults that may have revoked the open file of `call` before it ended."""
        open_call = self.calls[call.get("open_id", call["id"])]
        return [
            fault
            for fault in self.revoking_faults
            if fault.client == call["client"]
            and self.last_write_times.get(open_call["id"], open_call["start"]) < fault.end
            and fault.start < call["end"]
        ]

    @functools.cache
    def get_lease_deadline(self, fault, volume):
        """One lease after the client sent its last acknowledged write before `fault`."""
        send_times = (
            write["start"]
            for write in reversed(self.acknowledged_writes[volume])
            if write["client"] == fault.client and write["end"] < fault.start
        )
        return next(send_times, 0) + self.lease_seconds

    def get_unlock(self, lock):
        calls = self.by_lock[lock["id"]]
        if calls and calls[-1]["operation"] == "unlock":
            return calls[-1]
        kill = self.kills.get(get_process(lock))
        release_time = kill.start if kill else math.inf
        return {**lock, "start": release_time, "end": math.inf, "status": "UNFINISHED"}

    def check_exclusion(self, locks):
        granted = [lock for lock in locks if lock["status"] == "OK"]
        self.counts["granted locks"] += len(granted)
        self.counts["locks under a delegation"] += sum(bool(k["is_delegated"]) for k in granted)
        holds = [(lock["end"], self.get_unlock(lock)["start"], lock) for lock in granted]
        for first, second in list_overlaps(hold for hold in holds if hold[0] < hold[1]):
            # A stopped process can record a grant after its successor has recorded its own.
            if not (self.check_revocation(first, second) or self.check_revocation(second, first)):
                self.report_violation("exclusion", "conflicting locks overlap", first, second)

    def check_revocation(self, lock, successor):
        """Returns whether `lock` may have been revoked for `successor`, and checks its fencing."""
        if not any(
            lock["start"] < min(fault.end, successor["end"])
            and self.get_lease_deadline(fault, get_volume(lock)) <= successor["end"]
            for fault in self.find_revoking_faults({**lock, "end": successor["end"]})
        ):
            return False
        if lock["id"] in self.revoked_lock_ids:
            return True
        self.revoked_lock_ids.add(lock["id"])
        self.counts["revoked locks with a successor"] += 1
        for call in self.by_lock[lock["id"]]:
            if call["operation"] != "unlock" and call["start"] > successor["end"]:
                self.counts["accesses under a revoked lock"] += 1
                if call["status"] == "OK":
                    self.report_violation("fencing", "access after revocation", call, successor)
        return True

    def check_deadlines(self):
        """A client that has reached no server for a lease must grant and read nothing."""
        for fault in self.faults:
            if not fault.isolation:
                continue
            start, end = fault.isolation
            for call in self.by_operation["lock"] + self.by_operation["read"]:
                if call["client"] == fault.client and call["status"] == "OK" and call["end"] < end:
                    self.counts["calls served during a partition"] += call["start"] > start
                    if call["start"] > start + self.lease_seconds:
                        self.report_violation("deadline", "success past the lease deadline", call)

    def may_be_in_grace(self, call):
        return any(
            fault.volume == get_volume(call)
            and fault.start < call["end"]
            and call["start"] < fault.end + self.lease_seconds + TOLERANCE_SECONDS
            for fault in self.server_faults
        )

    def get_latest_release_time(self, lock):
        """The time after which the request `lock` cannot be the reason for a refusal."""
        call = self.get_unlock(lock) if lock["status"] == "OK" else lock
        faults = self.find_revoking_faults(call) or [self.kills.get(get_process(lock))]
        if call["status"] in ("OK", "EAGAIN", "GRACE") or not faults[-1]:
            # The kernel reports a last close asynchronously.
            return call["end"] + (ASYNCHRONOUS_CLOSE_SECONDS if lock["is_flock"] else 0)
        return faults[-1].end + self.lease_seconds + TOLERANCE_SECONDS

    def check_refusals(self, locks):
        intervals = [(lock["start"], self.get_latest_release_time(lock), lock) for lock in locks]
        contended_ids = {lock["id"] for pair in list_overlaps(intervals) for lock in pair}
        for lock in locks:
            if lock["status"] not in ("EAGAIN", "GRACE"):
                continue
            self.counts[f"refusals with {lock['status']}"] += 1
            is_mount = lock["client"].startswith("mount")
            is_conflict = lock["status"] == "EAGAIN" and lock["id"] in contended_ids
            is_grace = (lock["status"] == "GRACE" or is_mount) and self.may_be_in_grace(lock)
            if lock["is_blocking"] or not (is_conflict or is_grace):
                self.report_violation("refusal", "no conflict or grace explains the refusal", lock)

    def check_errors(self):
        for call in self.calls.values():
            status = call["status"]
            if status == "OK" or (call["operation"] == "lock" and status in ("EAGAIN", "GRACE")):
                continue
            if status == "UNFINISHED":
                if get_process(call) not in self.kills:
                    self.report_violation("wait", "the call never returned", call)
                continue
            self.counts[f"errors with {status}"] += 1
            faults = self.find_revoking_faults(call)
            is_mount_killed = any(fault.name == "kill_mount" for fault in faults)
            if is_mount_killed or (faults and status == "EIO"):
                continue
            if status == "EIO" and self.is_recall_overdue(call):
                self.counts["overdue recalls"] += 1
            elif status == "EIO" and self.is_open_at_loss_report(call):
                self.counts["errors of files opened between a loss and its report"] += 1
            elif status == "EIO" and self.is_change_beside_lost_file(call):
                self.counts["changes refused until a lost file was closed"] += 1
            else:
                self.report_violation("retention", "error without a lease of silence", call)

    def is_change_beside_lost_file(self, call):
        """Whether the library, or any process of the mount, had yet to close a lost file."""
        return call["operation"] in ("open", "write") and any(
            close["status"] in ("EIO", "ENOTCONN", "ECONNABORTED")
            and close["client"] == call["client"]
            and call["start"] < close["end"]
            and any(fault.start < call["start"] for fault in self.find_revoking_faults(close))
            and not self.is_library_open_after_loss(call, close)
            for close in self.by_operation["close"]
        )

    def is_library_open_after_loss(self, call, close):
        """The library refuses only the opens that began before the file of `close` was lost."""
        return (
            call["operation"] == "open"
            and not call["client"].startswith("mount")
            and any(
                other["open_id"] == close["open_id"]
                and other["status"] == "EIO"
                and other["end"] < call["start"]
                for operation in ("read", "write", "unlock")
                for other in self.by_file[operation, close["path"]]
            )
        )

    @functools.cache
    def find_loss_report(self, fault):
        """The first call to show that `fault` has cost its client a file, or None. The client
        had learned of the loss by the end of that call."""
        reports = (
            call
            for call in self.calls.values()
            if call["status"] == "EIO"
            and "open_id" in call
            and fault in self.find_revoking_faults(call)
            and not self.is_recall_overdue(call)
        )
        return min(reports, key=lambda call: call["end"], default=None)

    def is_open_at_loss_report(self, call):
        """Whether the file of `call`, opened after a fault, was open when its client learned of
        the loss. The open itself would have shown a loss in its own group."""
        open_call = self.calls.get(call.get("open_id"))
        return open_call and any(
            fault.client == call["client"]
            and (report := self.find_loss_report(fault))
            and fault.end <= open_call["start"] < report["end"]
            and any(
                other["status"] == "EIO"
                and get_volume(other) != get_volume(call)
                and fault in self.find_revoking_faults(other)
                for other in self.calls.values()
            )
            # New locks and writes wait while the client's locks elsewhere are past their deadline.
            and not any(
                other["open_id"] == open_call["id"] and other["status"] == "OK"
                for operation in ("lock", "write")
                for other in self.by_file[operation, call["path"]]
            )
            for fault in self.revoking_faults
        )

    def check_fenced_files(self):
        """Once a client has reported a lost lock, none of its earlier files may work."""
        for fault in self.revoking_faults:
            reports = [
                call
                for lock_id in self.revoked_lock_ids
                for call in self.by_lock[lock_id]
                if call["status"] == "EIO" and self.find_revoking_faults(call)[:1] == [fault]
            ]
            if not reports:
                continue
            report = min(reports, key=lambda call: call["end"])
            for operation in ("lock", "read", "write"):
                for call in self.by_operation[operation]:
                    if (
                        call["client"] == fault.client
                        and self.calls[call["open_id"]]["end"] < fault.start
                        and call["start"] > report["end"]
                    ):
                        self.counts["calls on fenced files"] += 1
                        if call["status"] == "OK":
                            self.report_violation("fencing", "a file is not fenced", call, report)

    def is_recall_overdue(self, call):
        """Whether `call` needs a recall that a renewing holder has left unanswered for a lease."""
        if call["operation"] not in ("open", "lock"):
            return False
        opens, locks = (self.by_file[operation, call["path"]] for operation in ("open", "lock"))

        def is_holder(fault):
            return any(
                other["client"] == fault.client
                and other["start"] < call["end"] - self.lease_seconds
                and fault.start
                < self.close_times.get(other["id"], math.inf) + ASYNCHRONOUS_CLOSE_SECONDS
                for other in opens
            )

        def has_waiter_of_one_lease(fault):
            return any(
                other["client"] != fault.client
                and fault.start < other["end"]
                and other["start"] + self.lease_seconds <= min(other["end"], call["end"])
                for other in opens + locks
            )

        return any(
            fault.name in ("stop_client", "partition_client", "drop_replies")
            and fault.client != call["client"]
            and fault.start + self.lease_seconds < call["end"]
            and fault.end - fault.get_recovery_seconds() < call["end"] < fault.end + RETURN_SECONDS
            and is_holder(fault)
            and has_waiter_of_one_lease(fault)
            for fault in self.revoking_faults
        )

    def is_durable(self, write):
        """An unstable write may be lost only if both its client and its server fail."""
        if write["status"] != "OK":
            return False

        def is_before_commit(fault):
            return write["start"] < fault.end and fault.start < write["end"] + COMMIT_SECONDS

        return write["is_stable"] or not (
            any(is_before_commit(f) for f in self.revoking_faults if f.client == write["client"])
            and any(
                is_before_commit(f) for f in self.server_faults if f.volume == get_volume(write)
            )
        )

    def check_record(self, calls):
        """Every durable write must be an ancestor of the final value, and no read may be stale."""
        writes = {call["value"]: call for call in calls if call["operation"] == "write"}
        reads = [call for call in calls if call["operation"] == "read" and call["status"] == "OK"]
        if not reads or reads[-1]["client"] != "reader":
            return self.report_violation("durability", "the record has no final read", calls[0])
        chain = {"0 initial"}
        value = reads[-1]["value"]
        while value in writes:
            chain.add(value)
            value = writes[value]["previous_value"]
        durable_writes = sorted(filter(self.is_durable, writes.values()), key=lambda w: -w["end"])
        self.counts["checked writes"] += len(durable_writes)
        self.counts["checked reads"] += len(reads)
        for write in durable_writes:
            if write["value"] not in chain:
                self.report_violation("durability", "an acknowledged write is lost", write)
        latest_write = None
        for read in reads:
            while durable_writes and durable_writes[-1]["end"] < read["start"]:
                latest_write = durable_writes.pop()
            source = writes.get(read["value"])
            if read["value"] not in chain and not (source and source["client"] == read["client"]):
                self.report_violation("read", "the value is not in the version chain", read)
            elif latest_write and get_version(read) < get_version(latest_write):
                self.report_violation("read", "the value is stale", read, latest_write)

    @functools.cache
    def measure_stall(self, fault):
        """Returns for how long the outage of one group outlasts the clients' lease deadlines."""
        return max(0, self.measure_outage(fault, fault.volume) - self.deadline_seconds)

    @functools.cache
    def list_stalled_clients(self, fault):
        """Returns the clients whose locks in one of several groups pass their deadline in `fault`.

        Those locks may guard writes to the other groups, so these clients wait there too.
        """
        deadline = fault.start + self.deadline_seconds
        if fault.end < deadline:
            return set()
        if fault.name == "partition_client" and not fault.isolation:
            return {fault.client}
        if fault.volume is None or not self.measure_stall(fault):
            return set()
        return {
            lock["client"]
            for lock in self.by_operation["lock"]
            if get_volume(lock) == fault.volume
            and lock["status"] == "OK"
            and lock["start"] < fault.start + self.lease_seconds
            and deadline < self.get_unlock(lock)["end"]
        }

    def is_blocked_by_clients(self, call, clients, time):
        """Whether the lock `call` waits at `time` for one of `clients`, or behind such a waiter."""
        if call["operation"] != "lock" or not call["is_blocking"]:
            return False
        others = [
            lock
            for lock in self.by_file["lock", call["path"]]
            if lock["start"] < call["end"]
            and time < (self.get_unlock(lock) if lock["status"] == "OK" else lock)["end"]
        ]
        waiters = [call]
        for waiter in waiters:
            for lock in others:
                if lock in waiters or not is_conflicting(lock, waiter):
                    continue
                if lock["client"] in clients:
                    return True
                if time < lock["end"]:
                    waiters.append(lock)
        return False

    def may_wait_until_end(self, call, fault, limit):
        """Whether `fault` keeps `call` waiting past `limit`, although its own group is healthy."""
        if len(self.acknowledged_writes) == 1 or fault.start + self.deadline_seconds > limit + 1:
            return False
        # The server still hears a client whose replies are dropped, so that client keeps its locks.
        is_renewing = fault.name == "drop_replies"
        clients = {fault.client} if is_renewing else self.list_stalled_clients(fault)
        if call["client"] in clients and call["operation"] != "open":
            return True
        return bool(clients) and self.is_blocked_by_clients(call, clients, limit)

    def check_waits(self):
        """A call may wait one lease for a silent client, and for outages of its own servers."""
        for call in self.calls.values():
            if not TOLERANCE_SECONDS < call["end"] - call["start"] < math.inf:
                continue
            limit = call["start"]
            for fault in self.faults:
                # A path is resolved through the root group, which also holds /volume0.
                is_lookup = call["operation"] == "open" and fault.volume == "/volume0"
                if fault.start > limit + TOLERANCE_SECONDS:
                    break
                if fault.volume == get_volume(call) or is_lookup:
                    has_absent_client = any(
                        other.start < fault.end and fault.start < other.end + self.lease_seconds
                        for other in self.revoking_faults
                    )
                    limit = max(limit, fault.end + has_absent_client * self.lease_seconds)
                if fault.may_revoke:
                    limit = max(limit, fault.start + self.lease_seconds)
                if limit < fault.end and self.may_wait_until_end(call, fault, limit):
                    limit = max(limit, fault.end)
                if fault.client == call["client"] or (fault.client and not fault.may_revoke):
                    limit = max(limit, fault.end)
            self.counts["long waits"] += 1
            if call["end"] > limit + TOLERANCE_SECONDS:
                self.report_violation("wait", f"ended {call['end'] - limit:.1f} s late", call)

    def measure_outage(self, fault, volume):
        """Returns the longest time during `fault` without a write acknowledgement on `volume`."""
        times = sorted(
            write["end"]
            for write in self.acknowledged_writes[volume]
            if write["is_stable"] and fault.start < write["end"] < fault.end
        )
        return max(b - a for a, b in zip([fault.start, *times], [*times, fault.end]))

    def check_availability(self):
        for fault in self.server_faults:
            # A silent client keeps its locks on every volume for one lease.
            has_silent_client = any(fault.start < f.start < fault.end for f in self.revoking_faults)
            other_limit = TOLERANCE_SECONDS + has_silent_client * self.lease_seconds
            other_limit += self.measure_stall(fault)
            for volume in self.acknowledged_writes:
                limit = fault.max_outage_seconds if volume == fault.volume else other_limit
                outage = self.measure_outage(fault, volume)
                if outage > limit:
                    message = f"no write on {volume or '/'} for {outage:.1f} s during {fault}"
                    self.report_violation("availability", message)


def get_version(call):
    return int(call["value"].split()[0])
