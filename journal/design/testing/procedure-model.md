# A model test of the manual's procedures

## Problem

The simulator runs the cores, and the worst losses of 0.2.0 were outside them, in what an administrator types:
a rotation of backups, a replaced machine, a recovery without etcd. Each procedure had a test of its own, which
passed. They failed in combination.

## Design

`tests/procedures` runs real processes and only the manual's commands, in a seeded order. The model is a
dictionary of 64 records and one flag for the rules. I did not put it in the simulator, since the faults were in
files, command lines and etcd's keys, which that replaces.

A backup is judged only by its exit status: if that is 0, it is restored into a new directory, served and
compared. The load's clients never get new addresses, and one of them holds a lock throughout.

## With the programs of 1838a70

| Procedures | Seed | Result |
|---|---|---|
| `rotate_backups`, three times | 1 | A backup with status 0 does not restore |
| `continue_with_last_copy` | 1 | A record has a value of the lost history |
| `replace_member` | 1 | The running clients never reach the new primary |
| `toggle_rules kill_primary lose_etcd_data lose_etcd_data` | 3 | The forbidden file opens. Seed 1 passes. |

## What it found in the fixed code

No wrong value, but three of the first 14 procedures took 92 s instead of 2. Each had killed a server just after a
client's clean exit. The reply to DESTROY_CLIENTID did not wait for the log, so the next server still had that
client's record, and kept its closed files in grace for a whole lease. The reply now waits.

My first fix changed nothing: a reply without a session never waited for the log, whatever the operation
required. `GraceTest.DestroyedClientIsNotAwaitedAfterACrash` showed that. A run of 16 procedures then fell from
509 s to 50 s.
