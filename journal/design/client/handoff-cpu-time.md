# The library's share of a handoff

**Problem.** In the storm the clients use 13.3 of their 18 cores, and saturate first when the hypervisor takes some. Are there messages to remove, and did the fixes since 0.5.0 make the library slower?

**Result.** At most 2.6% of the messages are not required. The changes below remove 13% of the instructions of a handoff with its update. In CPU time that is a few percent, within the noise, and no p99 shows it.

## The messages of the storm

A temporary build logged every request and callback of `close.toml --scale 0.1 --set files.data_kib=256`. These are the exchanges of the second after the first recall, in one run, which was overloaded.

| Exchange | Count | Required by |
|---|---|---|
| The recall, with the handoff in its reply | 1,969 | Only the desktop knows its locks |
| A clerk's open or lock, with the record | 1,936 | The call |
| A clerk's write with the unlock | 1,896 | The call |
| The desktops' writes and cold reads | 1,817 | A normal day, which has 1,839. 1,000 of them carry the grant of a visited record. |
| The mount's opens, locks, writes, unlocks and others | 1,674 | Each system call needs its answer; 36 are the kernel's GETATTR |
| The bystanders' calls | 440 | The calls |
| Recalls and returns of ranges, and the desktops' server locks | 404 | Later updates |
| A grant in a compound of its own | 250 | The desktop needed the visited record before a carrier came |
| The confirmation of a handoff | 19 | The desktop held the requested lock |
| Others | 12 | |
| Total | 10,417 | |

Only the 269 grants and confirmations are the protocol's own. To spare a grant, the server would have to return the record unasked, which is [a callback](../state/later-visits.md) and so saves nothing.

**Wrong guess: TCP's acknowledgements cost the server much.** In a full storm, `__tcp_send_ack` and the timers for delayed ones were under 0.5% of the loops' samples. Sending was 30%, and half of that was waking the client's thread on the same machine.

## Each change by itself

Callgrind counted 50 handoffs with an update, of files with four held locks. The clerk keeps its files open.

| Build | Open with lock and read | Callback | Write and unlock | Allocations |
|---|---|---|---|---|
| 0.5.0 | 21,250 | 14,980 | 11,260 | 54 |
| Before | 23,480 | 15,030 | 12,110 | 56 |
| An index of the open files' paths | 22,120 | 15,030 | 12,130 | 56 |
| Fewer copies in the reply to a handoff | 22,120 | 12,370 | 12,130 | 45 |
| Compiled formats for owner names, and no copy of a path without a referral | 20,560 | 11,540 | 12,140 | 44 |

Of the last row, the path is 280 instructions and one allocation. A first version of the formats wrote to a `std::string`, and added two allocations.

The fixes since 0.5.0 added 10% to an open and 8% to a write. In CPU time that did not show: a clerk of 0.5.0 took -0.1, +4.5 and +0.6%, and a desktop -1.7, -3.1 and -1.4%.

**The index** removes a quadratic cost, which 0.5.0 has too. An open with a lock examined every open file, to learn whether [it is redundant](../../bugs/client/open-and-lock-by-another-path.md).
`client_benchmark --benchmark_filter=locking_open` on a busy machine, alternately, in us of the caller's CPU time for an open and a close:

| Other open files | Before | After |
|---|---|---|
| 0 | 264, 110, 85 | 129, 105, 546 |
| 10,000 | 643, 922, 2,765 | 143, 75, 624 |

An open whose lock names an owner still examines every file, for that owner's locks.

In three full closes with only the index, the handoff p99 was 15.3, 7.7 and 5.1 ms, against 3.5, 3.7 and 4.6 without. The mount's handoffs caused most of that, and its CPU time was the same.
Three more closes with the same library had 3.7, 35.4 and 4.3, and a changed server without the index 3.3, 8.9 and 3.7. So it is probably the mount's stalls, but these runs do not prove it.

## CPU time

Two or three builds ran 3% of the close at once, on the same two cores. Two of them differ by up to 35% in a disturbed run.

| Against the build before, in each run | Clerks | The desktops' library threads | The desktops' own threads |
|---|---|---|---|
| All changes, and the skipped `notify_all` below | -8.0, -3.7, +2.9, -4.2% | -7.7, -2.8, +35, -2.4% | -6.4, -0.3, -9.0, -0.7% |
| As kept, with the first version of the formats | +1.6, +2.5, -7.9, -0.2% | -3.0, -10.3, +16, -1.3% | +1.0, +1.3, -2.0, +2.3% |
| The program's code copied to huge pages | -5.2, -1.4, -5.3% | -18.9, -6.7, -3.4% | -7.9, -8.3, -3.5% |

## Not kept

- **Code on huge pages** bounds what any ordering of functions can gain, at about 5%. A library cannot remap its program. The server gained 1.5 and 3.7% from it, in two runs at a twentieth of the size.
- **No `notify_all` without a waiter** was 2% of the callback's samples in user code, but no run could resolve it.

## What stands in the way

A callback takes about 90 us of its thread. Half is the kernel's `epoll_wait`, `recv` and `send`, and the rest is [cold misses](client-message-cost.md): 15,000 instructions take 40 us.
A clerk's handoff with its update has three wakeups and the same proportions. Even without any user code, the two would save about a tenth of the median handoff.
