# Typed tables, and format version 5

## Problem

Ten kinds of record shared the table of clients. Seven files defined the tags that told them apart, two kinds were
the strings "restored" and "in grace", and bits 48 to 50 of a file ID were flags. A release erased each record that
it did not recognize. So 0.3.0 could serve a partly restored file if the mark was only in the log (6.8), although the
header of `metadata` switched to version 4 while a checkpoint had a mark.

## Design

A table is a row type in `schema/tables.h`. Every reader of rows (checkpoint, log replay, a standby's batch, a
snapshot stream, a backup) refuses a table that is not listed there. The header's version rises to 5 at the first
start, before anything else is written, and never changes again for a new table.

## Options

| Question | Options | Choice |
|---|---|---|
| When to convert | (a) Translate each old operation as it is read. (b) Rewrite the checkpoint at open. (c) Log the conversion as mutations. | (c). With (a) and (b), two members at one cursor have different rows, and an upgraded member could not send a snapshot to one of 0.4.0. With (a), an erase also does not say which table it means, and two old entries of one file (before and after a widening of its access) map to one row, so the translation needs state. |
| Who converts in a group | At promotion, or at the start of service | At the start of service. A new primary logs its epoch before it knows whether a 0.4.0 standby is in sync, and then hands over to it. |
| Readers before the conversion (`export`, a standby's backup) | Each decodes both forms, or the store lists converted rows | `list_rows` runs the same pure conversion, so only `migration/legacy_records.cpp` knows the tags. |
| Optional tables, which an older release may ignore | A flag in the table number | None. An ignored table goes stale while the older release serves, and no table of today could tolerate that. |

Each old record is erased in the mutation that puts its last row, so a crash only repeats puts. A client with many
files takes several mutations, because one must fit a frame.

## What the work found

- The table number was an 8-bit enum that was decoded from a 32-bit word, so table 259 would have been read as table 3.
- A salvage, and a snapshot installation that first replays the old log, treated every error of the log as damage. They
  would have cut off or replaced a later release's log. Both showed while the tests of the refusal were written.
- `check` writes a checkpoint when it finds damage, which now raised the version of a directory of 0.3.0 or 0.4.0. The offline
  commands therefore open every earlier format read-only.
- A first version wrote `log.mark.copy` during the replay, before the version was raised. The case that checks that a refused upgrade
  leaves the directory unchanged found it.

## Cost

A client's file entry was an empty row with the access in its key. It now has a value of 4 bytes, and widening the
access takes one mutation instead of two. Each put is decoded once to validate it, and a standby parses each batch once more
before it appends it.

One thread put 200,000 random entries of 3,000 clients into a store on tmpfs, on a host with a load of 60. In four alternating
runs a put took 287, 537, 448 and 450 ns with 0.4.0, and 698, 744, 690 and 642 ns now. The likely cause is that an entry takes 40 bytes of the
B-tree instead of 8. A hash table for the entries was no faster within the noise (764 to 1,241 ns, against 747 to 1,153 in the same
six runs), and would rehash under the log's mutex, so the B-tree stays. The effect on the handoff was not measured.
