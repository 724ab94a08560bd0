# Draining a kernel client before its lock passes on

**Problem.** [The guard](kernel-client-guard.md) ordered a LOCKU behind the changes of its own replica group. Two losses remained:

- 9.23: the lock is in one group, and the killed program's change in another.
- 2.2: after a restart there is no LOCKU. New locks waited 0.3 s for a change that had never had a slot.

Both need one fact: each change that a host had begun by some time has ended, including those that no server has seen.

## What Linux 6.12 offers

| Source | Behavior |
|---|---|
| `nfs4_callback_recallslot` | CB_RECALL_SLOT makes the state manager send a lone SEQUENCE, even on an idle host. |
| `nfs4_callback_sequence` | A callback gets DELAY or BADSESSION while a recovery blocks the slot queue. |
| `nfs4_end_drain_session` | The state manager itself gives slots to the queue, before it can send that SEQUENCE. |
| `nfs41_release_slot` | A freed slot goes straight to a waiter, so the queue is empty if the last slot is free. |

So a probe that succeeds, and then a SEQUENCE with a free slot, show an empty queue. `queue_drain.h` has the other steps.
`spec/kernel_drain.pml` has a counterexample without each of nine safeguards.

## Options

| Option | Result |
|---|---|
| Reset the session | Not built. It needs a request to fail, and an idle host sends none for 60 s. The queue also survives the reset. |
| The xid barrier of a LOCKU | Not enough. The state manager's SEQUENCE can get its xid before the requests that it has just woken. Slots show those. A LOCKU cannot wait for slots, because nothing makes Linux report them again; a probe does. |
| Refuse every change older than a bound, and delay unlocks by it | Needs no messages. But every write across a failover would fail, and idle hosts would be probed for ever. |
| Fence a host that does not reclaim a lock | The server does not store single locks, and an ordinary unlock during the outage looks the same. |
| Ask only the groups in which the host has a session | Avoids 20.1 for unused groups. Each new session would have to wait for a write to etcd. Built [later](../cluster/direct-drains.md), at the root group. |
| A direct channel between primaries | Faster than etcd, but needs a port or credentials that groups do not have. Built later, with the mounts' keys. |
| **Probe, through the fence table in etcd** | Chosen at first. |

## Decisions

- **A host that cannot be drained becomes overdue**, durably: its changes in that group fail until a later drain. Unlike the fence, that
  needs no remount, because the host has lost no lock that it knows of.
- **A busy host is never overdue.** A long copy keeps all slots full, and must not fail. Locks wait instead.
- **The drain includes the replies.** A change that has executed is sent again if its group fails before the client has the reply.
- **A host has a row from its first session.** Otherwise a restarted group could not tell a host that never used it from one whose
  rename waits for the reconnection. For the same reason, a delayed rename is now stored for a client without open files.
- **A downgrade waits as an unlock does.** It passes the lock on to readers, which the guard had missed.
- **The primaries compact etcd.** It keeps every value, and refuses writes at 2 GB. At an estimated 1 KB a write, steady unlocks would
  fill it in days, and that would stop failovers. The compaction left with the drains.

## What cannot be told apart

`kernel_write_is_resent_after_another_lock --guard-file --unseen` sends a LOCK and then a WRITE, and reports no busy slot. Those are
exactly the requests of a live program that locks a guard and writes, and two unit tests required that write to succeed. No server can
refuse one and accept the other. The server now refuses both until the host is drained, and accepts both afterwards. The script passes
because its client sends no SEQUENCE after a probe; Linux does, but cannot finish a drain while it holds an earlier write.
`queued_kernel_change_outlasts_restart` is the case with Linux's behavior. The second phase of the resend window, which trusted a host
after its first lock, is deleted.

A request that Linux has created, but whose worker has not run during the whole drain, has no slot and is in no queue. Nothing on the
wire differs from a later call, so that is a limit in the manual.

## Wrong guesses

- Any request counted as progress at first. A client that kept one slot busy and renewed its lease then blocked a lock for ever.
- An overdue host's `open(O_CREAT)` failed at first, which broke an existing case. It now gets DELAY, and its retry is accepted, because
  Linux retries an OPEN only for a live program. Two killed programs that create one name over 0.1 s apart can leave an empty file.

## Cost

Other clients test one flag. Through etcd, a kernel client's unlock in a cluster took about five polls, at 20 ms each, and waited while etcd or
any group was down (20.1).

Measured once, with a raw client that answers probes, two groups of three and one etcd member on four cores of a loaded host: 50 unlocks in a
row took a median of 88 ms and at most 111 ms, with 3 writes to etcd each. Three unlocks after pauses of 11 s took 287 to 315 ms.
