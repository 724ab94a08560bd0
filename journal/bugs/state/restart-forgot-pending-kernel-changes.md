# A restart forgot a kernel client's pending changes, and a parked OPEN was none

**Problem.** Three overwrites of the next lock holder's data, the first two with Linux 6.12:

- 18.1: Linux sleeps up to 15 s between two attempts of a RENAME. If the server restarts meanwhile, no request fails on the previous
  session, so the server learned nothing. The killed program's guard passed on after 0.4 s, and the rename landed later.
- 18.2: An OPEN with `O_CREAT | O_TRUNC` was parked for a recall before it reached its mutation, so the LOCKU passed it.
- 18.3: In a cluster, a switchover lost the mark of a superseded write.

The wrong assumption behind 18.1 and 18.3 was that each unfinished request shows itself on the previous session.

**Options.**

- A resend grace of 20 s after every restart needs no storage, but delays each lock on every lock user's files, and does not help 18.3.
- Storing only the keys of RENAMEs fixes 18.1 alone.
- Chosen: a `PendingChangeRow` for each change that awaits a retry, is refused or is superseded. It is durable before the reply that
  causes the retry, and its erasure before the final reply; otherwise a later identical rename would be refused as overdue. A row and
  a lost request with the same key count once, for the same reason. A retry that changes no count writes nothing.

The files in a resend grace stay in the client's record, and the client stays a lock user. Otherwise the CLOSE of the dead program's
guard and a second restart freed the guard.

Each creating OPEN is now a pending change from its start. It is the only change of a kernel client that can wait before
`apply_mutation`. A truncating one that fails on the previous session is awaited like a WRITE.

**Cost.** In the case of 18.1 with Linux 6.12, the next holder got the guard after 12.4 s. The first DELAY reply to a lock user's
WRITE or RENAME, and its final reply, each wait for a sync, as do other replies at that moment; that was not measured.

**What remains.** A crash after the erasure of a refused or superseded change is durable, and before its reply is sent, lets the
resent request land.
