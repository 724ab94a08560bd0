# Checks of 0.5.0 that could not fail, or had become weaker

**Found by.** A model that compared the fault cases with the scripts that they replaced, and read CI's promise checks.

| Weakness | Repair |
|---|---|
| No random test crashed during `allocate`, `deallocate`, a copy or a change of an extended attribute. | `RandomChangesScenario`, below. Quotas are still outside it, because only an administrator sets them. |
| CI's promise checks of a group and a cluster had no client fault, so their checks of fencing could not fail. | Each silences clients for over a lease. One run of each then had 2 and 3 revoked locks with a successor. |
| The promise checker allowed a single server any outage. | A restart has the bound of a failover, and a pause that bound plus its length. They took 0.25 to 0.33 s at a load of 170. |
| 14.6 allowed 20 s instead of 3 s, and 14.4 30 s instead of 20 s. | The bounds are back, and 14.6 is `timed`. |
| 14.3 allowed 15 s instead of 8 s, and did not look at the locks after the group returned. | Both are back, and it is `timed`. |
| 6.4 passed on any failure of the restore, and ignored the status of `check`. | Both must name the cause. |

The checker still allows a failover 3.5 s against the documented 1.5 s. CI's hosts stall for over a second, so that bound belongs to the
[measurements](../../../docs/replication.md#on-one-machine).

**Wrong guess.** I added a restore of 100 MiB from a snapshot to `known_15`, and then found it in `operator/crash_during_snapshot_restore`.

## Random changes before a power loss

In each round three clients start one random change each, a random subset of them is killed, and all servers lose power. A search then looks
for an order of the calls that respects real time, gives each returned call its result, and yields the files that a client reads.

| Code | Seeds of 20 that fail, with 100 rounds each |
|---|---|
| Unchanged | 0, on one server and on a group |
| Without `server_stable_write_waits` | 20 |
| Without `server_reply_waits_for_inputs`, which is [60.7](../state/crash-undid-a-deallocation.md) | 2 |
| Without `server_error_waits_for_log` | 0: no error of these calls depends on a third file |

CI runs 8 seeds. With their fixes reverted, the simulator's seeds find 60.1, and a scenario finds 60.2; no random schedule is known to reach it.

## The controls

Nothing had run `--control` since each script was written. One case of each of 683 scripts ran with it, at loads of 100 to 170. Five failed, none for a fault of the product.

| Case | Cause | Repair |
|---|---|---|
| 14.3 | My own new lines removed a packet filter that the control never adds. | They skip it. |
| `mount/locked-page-shows-neighbor-write` | Without a lock, a writer does not wait for a write-back: the documented limit 3.9. It failed 36 of 40 times, and 9 of 12 on 0.5.0. | The control syncs its stores. |
| `cluster/new_volume_waits_for_its_parents` | Its open ran before the volume was linked, and got `ENOENT`. | The control waits for `add-volume`. |
| `wire/refused_unlock_keeps_kernel_lock` | Its raw client reconnected without a backchannel, so by reading the unlock waited for a callback. | The control keeps its connection. |
| 72.1 | I had started the runner as a shell's background job, so the restore ignored SIGINT. | The runner restores that signal. |

## Two cases that once failed without a known cause

`wire/parked_requests_slow_lease_clock` and `store/snapshot_deletion_fills_disk` each passed 8 of 8 times at loads of 100 to 170. The first took 10.0 to 10.7 s of its 13 s.
The output of their one failure was not kept, so its cause stays unknown.
