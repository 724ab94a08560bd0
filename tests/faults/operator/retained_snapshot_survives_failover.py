#!/usr/bin/env python3
"""A new primary that has copied the store refuses to delete a snapshot until its retention ends."""
import datetime
import shutil

from operator_harness import Group, HarnessError, run_scenario, wait_until


def format_time_after(seconds):
    time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)
    return time.strftime("%Y-%m-%dT%H:%M:%SZ")


def check_retention(workspace):
    group = Group(workspace).start()
    first = group.wait_in_sync()
    second = next(member for member in group.members if member is not first)
    for name in ("closed", "short"):
        first.run_command("admin", "create-snapshot", name, check=True)
    until = format_time_after(86400)
    first.run_command("admin", "retain-snapshot", "closed", "--until", until, check=True)
    second.stop()
    shutil.rmtree(second.data_directory)
    second.start(waits=False)

    def run_on_second(*arguments):
        """Repeats the command until `second` runs it as the primary. Returns its error output."""
        for _ in range(20):
            primary = group.wait_in_sync()
            if primary is not second:
                primary.run_command("admin", "switchover", "--to", second.name)
                continue
            error = second.run_command("admin", *arguments).stderr
            if "not the primary" not in error:
                return error
        raise HarnessError(f"member {second.name} did not stay primary")

    def retain_for(name, seconds):
        return run_on_second("retain-snapshot", name, "--until", format_time_after(seconds))

    deletion = run_on_second("delete-snapshot", "closed")
    shortening = retain_for("closed", 3600)
    # A slow machine can miss that time.
    wait_until(lambda: not retain_for("short", 2), 60, "a short retention")
    wait_until(lambda: not run_on_second("delete-snapshot", "short"), 60, "its end")
    snapshots = wait_until(lambda: group.wait_in_sync().call_admin("snapshots"))["snapshots"]
    return (
        "is retained until" in deletion
        and "would shorten" in shortening
        and [row["name"] for row in snapshots if row["retained_until"] >= until] == ["closed"],
        "the deletion and the shorter date are refused, and the list shows the retention",
        f"{deletion!r}, {shortening!r}, {snapshots}",
    )


run_scenario(check_retention)
