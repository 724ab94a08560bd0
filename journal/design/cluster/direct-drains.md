# A kernel client's unlock without etcd and unused groups

## Problem

A kernel client's lock passes on only after [a drain](../state/kernel-client-drain.md) of its host in the other groups. The request and each answer went through one key in etcd.
So an unlock took 88 ms, wrote that key once for each group, and waited while etcd or any group was down (20.1).

Two things were missing: a channel between primaries, and exact knowledge of the groups that a host uses, which must not need the group that is down.

## Which groups

| Option | Verdict |
|---|---|
| Only groups in which the host has made a change | Unsafe. Its first rename there can be in flight at the unlock, and needs no earlier open. Any request needs a filehandle, though. |
| Each group promises to announce the host before it serves it | The promises must be stored, and a host that boots during an outage gets none. |
| Each group lists its hosts in etcd | Every new mount of a kernel client would wait for etcd, and an unlock would still read it. |
| A group that is down refuses old changes when it returns | It may only be cut off. And each write across a failover would fail. |
| **The root group keeps the lists** | Chosen. Nearly every host has a session there, so it is asked anyway, and a host needs it for the referral. |

The lists are only in the root group's memory, because "no list yet" can mean "ask that group". That saves a table, its cleanup, and a case for restores. The price: a group that
is down across the root group's failover is asked again, and blocks unlocks. Each group repeats its list every 2 s, which also shows it a new root instance.

A client that has state to reclaim does not wait for its registration: it had one before, and a root outage must not cost it its locks.

`spec/host_registry.pml` has a counterexample without each of four safeguards. Two concern stale lists: a delayed one removes no host, and a primary checks its lease after it has connected,
so that a replaced primary's list cannot be the first that a new root instance sees.

## The channel

A new port would need new settings and firewall rules. The NFS port already has a handshake with each group's public key, for `serve --mount`. A group without a mount may now use it too, for
one procedure and nothing else. The procedure keeps no state: the caller polls with the serial that the first call returned, at an eighth of the drain's age. So no reply is deferred, and a
new connection simply starts a new drain.

Fences and the notices of [change leases](change-leases.md) stay in etcd. They are rare, and must reach every group.

## Result

`cluster/kernel_unlock_waits_for_an_unrelated_outage --control` prints the median of 20 unlocks by a raw client that answers probes, with three groups of three. On three cores
of a loaded host, one run of each version: 92 ms through etcd, and 51 ms directly. The rest is the drain itself, whose probes, and the parked LOCKU, advance at the server's ticks of 10 ms.
Running those steps on each reply instead was not tried.

An unlock still waits for the root group and for each group in which its host has a session. Any of them can have a killed program's change in flight, so that is a limit.
