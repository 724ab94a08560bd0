# How clients learn a group's members

## Problem

Clients knew only their configured addresses. After the documented replacement of a machine, the new member
could become primary. Running clients then polled two standbys, which did not listen, and lost their locks
when the grace period ended. Health was ok throughout.

## Options

| Option | Verdict |
|---|---|
| The primary lists the members in an NFS operation | Not enough. The last primary that a client saw may still have had the old configuration, and a client that starts later reaches only standbys. |
| A discovery port of its own | Clients would need to be told that port, and firewalls too. |
| Standbys forward NFS | The primary would see the standby's address and certificate instead of the client's. |
| **Standbys answer one RPC procedure on the NFS port** | Built. |

The procedure replaces the NULL call with which the library already tested each new connection, so it costs
no packet. Any other server rejects it, and the rejection proves that the server runs, as the NULL reply did.

## Details

- **A standby must not answer NULL, even with an error.** Clients of 0.2.0 take any reply for a primary, and so
  does the shipped HAProxy check. It closes the connection instead.
- **The version is the epoch.** Configurations differ during a change, and nothing numbered them. A primary
  reads its file only at its start, so an epoch has one list, which heartbeats carry to the standbys.
- **Standbys stop listening for 1.5 leases when they lose the primary.** By the connector's schedule, each
  client polls each member about 40 times in a failover's second. For 3,000 clients that would be 120,000
  connections, with TLS as many handshakes, on the member that is about to take over. This was calculated,
  not measured.
- **A removed member's address may be reused.** A client that reclaimed there would lose every lock, so the
  list carries the store ID, and a learned address counts only if it matches.
- **The server host's mount learns its own member's TCP address.** It could reach that just after finding the
  Unix socket closed, and would lose its local identity and its event loop. It tries the socket once more.

A client that contacts no member while all the members that it knows are replaced cannot find the group. It
holds no lock there, since a client with an open file reconnects at every change of the primary.
