"""Runs calls that start under a lock, and are still pending when a partition costs that lock."""

import os
import time

import harness

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 5))
NEXT_DATA = "next holder's data"


def check_pending_calls(environment, is_control, calls):
    """`calls` has (interface, source) pairs. In `source`, `path` names the guarded file."""
    environment.start_server("--lease-seconds", LEASE_SECONDS)
    next_holder = environment.start_client("next holder")
    cases = []
    for index, (interface, source) in enumerate(calls):
        for name in (f"lock{index}", f"data{index}", f"data{index}.new"):
            next_holder.run_source(
                f"with client.open({name!r}, 'c+') as file: file.write(0, b'old')"
            )
        proxy = harness.Proxy()
        if interface == "library":
            holder = environment.start_client("holder", proxy.address)
            holder.run_source(f"path = 'data{index}'; guard = client.open('lock{index}')")
            holder.run_source("lock = guard.lock()")
        else:
            mount_point, _ = environment.start_mount(f"mount{index}", proxy.address)
            holder = environment.start_agent()
            holder.run_source(f"path = '{mount_point}/data{index}'")
            holder.run_source(f"guard = open('{mount_point}/lock{index}', 'r+')")
            holder.run_source("fcntl.lockf(guard, fcntl.LOCK_EX)")
        cases.append((holder, proxy))

    for (holder, proxy), (_, source) in zip(cases, calls):
        proxy.is_partitioned = True
        holder.send_source(source)

    def end_partitions():
        for _, proxy in cases:
            proxy.is_partitioned = False
        results = [holder.receive_reply(60) for holder, _ in cases]
        if None in results:
            raise harness.HarnessError("a pending call did not return within 60 s")
        for holder, _ in cases:
            holder.try_command("guard.close()")
        return results

    if is_control:
        time.sleep(LEASE_SECONDS / 3)
        results = end_partitions()
    for index in range(len(calls)):
        next_holder.run_source(
            (
                f"with client.open('lock{index}') as guard, guard.lock():\n    with"
                f" client.open('data{index}', 'w+') as file: file.write(0, {NEXT_DATA.encode()!r})"
            ),
            timeout=LEASE_SECONDS + 20,
        )
    if not is_control:
        results = end_partitions()

    loss_count = 0
    for index, ((interface, source), result) in enumerate(zip(calls, results)):
        read = next_holder.try_command(f"client.open('data{index}').read(0, 100).decode()")
        loss_count += read["value"] != NEXT_DATA
        print(
            f"{interface}: {source}: {result['error'] or 'succeeded'}; "
            f"the file: {read['error'] or repr(read['value'])}"
        )
    return (
        loss_count == 0,
        f"all {len(calls)} files contain the next holder's stable write",
        f"{loss_count} of {len(calls)} files have lost it",
    )
