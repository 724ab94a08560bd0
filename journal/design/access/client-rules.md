# Client rules, local users and reload

## Problem

The server believed every AUTH_SYS credential but root's. Any valid client certificate could read the
payroll by claiming its owner's ID, and so could any user of the server host over loopback: against
0.1.0, a process of user 54321 opened a 0600 file of user 1001 at the first try. SIGHUP ended the server.

## Where the decision is made

| Option | Result |
|---|---|
| Each request consults the current policy | A shared pointer or a generation check on every request, and certificate verification on the event loops after each reload: 3,000 verifications in the middle of the day. |
| A connection's access is constant, and a change closes the connection (chosen) | Requests read a plain member of their connection. The reloading thread verifies every certificate and compares every connection's rights. A closed connection already loses nothing, so no new recovery path exists. |

With 500 TLS connections, a reload took 0.09 s with 30 rules, 0.12 s with 3,000 and 0.42 s with 30,000
(one run each, on a loaded machine), and closed none.

Expiry works the same way: one thread compares times four times a second.

## From a filehandle to a subtree

A rule names paths, and a request names a filehandle. A regular file had no parent pointer.

| Option | Why not |
|---|---|
| Put the parent, or a signature, in the filehandle | Changes every handle that clients keep across an upgrade. A handle would also keep its rights after its file has been moved away. |
| Check only LOOKUP and OPEN by name, and rely on unguessable handles | A handle outlives the rule that allowed it, and users can pass one on. |
| Remember parents from lookups, and walk the subtree after a miss | After a restart every reclaim misses, and a refused client causes a walk with each request. |
| An index of links in the store (chosen) | About 50 bytes a name, rebuilt with the directories at the start. It also replaced the traversal that named files for the audit log. |

The path is built for each checked operation, with no cache to invalidate. Clients without `paths` skip
that. Cost, on the workload with the least other work for each request (`lock-pairs.toml`, server on 8
cores of a quiet 32-core machine, files four levels deep, four alternating runs each):

| Rule | Lock pairs/s, median | Range |
|---|---|---|
| None | 146,800 | 138,700 to 158,400 |
| `users`, `groups` and `paths` | 141,900 | 133,300 to 146,900 |

The 3% is inside the range of the runs without a rule, so a cache was not built.

Rights only add up: a read-only path inside a writable one is an error. The client could rename the
directory in between, and the restriction would be gone. For the same reason LINK needs write access to
its source. `users` without `groups` is an error too, because a claimed group reads the payroll as well
as a claimed user.

An operation that the table of levels does not list needs write access, so a new one fails closed.

## A client that loses rights

Refusing PUTFH would be simplest, but the client could then neither answer a recall nor reclaim, and a
reload would drop locks. So PUTFH always succeeds, and transfers, reclaims, unlocks and closes need no
level. A mount connects as root even if its rule lists only the desktop's user; an unlisted user
therefore gets sessions and name lookups, as the anonymous user, and nothing else.

### Rights that outlived the rule

Checking each request was not enough, because two kinds of state gave rights without a path check.

**Delegations.** A holder locks and reads its cache without a request. After a reload took its path, it kept doing
both. The same followed a restart with new rules (a reclaim needs no level), a move of any directory above the file,
a move of a file with range delegations, and the removal of the only reachable link. One function now compares a
delegation with the client's level and recalls it, and each of those events calls it.

| Option | Why not |
|---|---|
| Recall everything when a rule changes | Adding one path to the desktops' rule would recall 40,000 files. It is done only when a rule's users or groups change, because the server does not know which users rely on a delegation. |
| Revoke the client | It loses acknowledged locks. |
| Have the reload wait for the returns | One stopped desktop would block it for a lease. Until its return, a holder sees only data from before the reload: any other client's write recalls it first. |

A request that was parked on the closed connection gets NFS4ERR_DELAY, so its retry has the new rights.

**Files without a name.** An open file that had lost its last link got the highest level of *any* of the client's
paths. So a save by rename gave a client back the file that a reload had taken from it, with what others still wrote
there. Such a file now has the rights of its last path. That path is logged if the file is open: failing closed after a
restart would have broken every unlinked temporary file of a client with `paths`.

## Local users

SO_PEERCRED covers Unix sockets. For TCP, `/proc/net/tcp` costs a scan of all sockets for each
connection, which is quadratic with 3,000 local clients; an exact `sock_diag` query does not. Three
details matter:

- A socket that its owner has closed reports user 0. A client could send requests and close before the
  lookup. Such a socket has no inode, and counts as unknown.
- Without a match the kernel reports a listener on that port.
- A local user can connect to the host's external address. A route lookup tells whether the peer's
  address is local, so a failed socket lookup never makes a local peer a remote one.

The monitoring listener of the package showed every file name to every local user. It uses the same
lookup.

The client ID was not the only secret on the monitor. The library's owner string ends in its verifier,
and EXCHANGE_ID with that string returns the client ID. Both are hidden. The shown ID is a hash rather
than the serial number, which starts again after a restart and could then name another client.

## Certificates

- Removing an intermediate from `tls_ca` had no effect, because the client sends it along. The server
  now ignores what the client sends. Accepting sent intermediates while `tls_ca` lists none was
  rejected: removing the last one would have done nothing.
- OpenSSL's own revocation check refuses every certificate whose authority has no list, or an outdated
  one. One missed cron job would cost 3,000 desktops their locks. The lists are matched directly
  instead, and an outdated one is a warning.
- OpenSSL's purpose check does not know RFC 9289's key usages, so the chain's usages are checked here.
- A client compares its files' contents before each connection, and parses them only after a change. If
  they do not fit together, as between the two renames of a renewal, it keeps the old ones.

## Several servers

With rules only in each server's file, one forgotten file is a way around them. Refusing all clients on
a server without rules while another has some would turn the first reload into an outage. So the root
group's primary publishes its rules in etcd, and servers without their own inherit them. Only the
publishing member withdraws them; otherwise a failover to a standby without rules would.

## Audit

The core hands the observer a struct, and the JSON is built on the log's thread. The file is synced at
most once a second instead of once a batch, because SQLite removes a journal for each commit and every
sync competes with the store's. A close has none of these events. Refusals are counted per minute, since
a client in a retry loop would otherwise fill the disk that holds the ledgers.
