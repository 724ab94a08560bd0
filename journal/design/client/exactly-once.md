# Calls that take effect once

## Problem

The reply cache dies with the server. A client whose reply was lost repeated the call: `mkdir` and `rename` then
failed although they had worked, and an append would be written twice. I first took positioned writes for
idempotent. The simulator showed otherwise, in 5 of 18,000 schedules: A's stable write is executed, B reads it
and overwrites it, the server restarts, and A's repeat brings the old value back.

## Options

| Option | Why not |
|---|---|
| Guess from the error (`ENOENT` after a repeated REMOVE means success) | This was the old code. It removes a file that someone created in between. |
| Persistent sessions (RFC 8881 section 2.10.6.5) | Every reply and lock state would have to be durable. |
| A record before or after the mutation, with the existing store calls | A crash between the two leaves the question open. Deciding it from the change attribute needs a mutex that SETATTR of a directory does not take. |
| A record inside the mutation (chosen) | One more row in the same log entry, and no additional sync. |

There is one record for each client owner and slot, so their number does not grow with traffic. They are kept
apart from the recovery record, which ends with the lease or the grace period: a laptop may ask days later.

The client asks about all unanswered calls before it does anything else in a new session. So the slot's index can
name the record, a normal call looks nothing up, and the answer is known before reclaim, which
[write-and-unlock](combined-calls.md) needs.

## What went wrong

- A RENAME was parked at the server when an administrator revoked its client. The client's new session asked,
  heard "not found" and repeated it, and the parked original ran in between (1 of 18,000 schedules). FIND_CALL now
  gets NFS4ERR_DELAY while the fenced client ID has a request executing.
- A write that is found must also drop the copies of earlier unstable writes, or their resend replaces it.
- An OPEN that created a read-only file cannot be repeated by filehandle: the mode refuses it. The file's create
  verifier is the call's serial, which lets that one call through.

## Appends

The server chooses the offset. An unanswered append is repeated only if it has no record. Under a whole-file
delegation an append may be unstable, and an acknowledged one is then resent at its offset: nobody else can have
used it, and a logging program would otherwise pay a sync for each line. It must be the only write in flight, or
a crash could leave a gap where an unanswered append preceded it.
