# The audit log took the reserve, and then no deletion freed space

- **Fault:** 64.4, found by the model tester "store".
- **Symptom:** On a full disk, 32,000 renames let `audit.log` take the last blocks and then the released reserve. Deleting 213 MiB freed nothing.
- **Cause:** The audit log ignored the store's space, and freed blocks need a checkpoint, which needs space. The rows of unwritten events made that checkpoint larger.
- **Fix:** The store states what other files must leave free: the room for checkpoints and half of the reserve. The audit log does not append below that.
  It keeps the unwritten records and repeats the append each second; before, they waited for a restart. From 512 KiB of those on, audited changes get `ENOSPC`, unless they free space.
- **First attempt:** It refused them from the first waiting event. The pool takes the free space for a moment before a checkpoint, so a restore's truncation failed, and
  `operator/restore_misjudges_needed_space` left a file partly restored.
- **Cost:** A removal must always work, and its row takes space too. Beyond 1 MiB of waiting events the row is erased, so that event is only in the server's log, and counts as lost.
- **Rejected:** Refusing nothing, which lets a user fill the disk and then change permissions without an event in `audit.log`. Refusing at the level at which writes are refused, which
  would prevent a `chmod` on every full disk although 16 MiB are left for events.
- **Tests:** `store/audit_log_leaves_space_for_checkpoints` (fails on 0.5.0), `store/audit_log_takes_the_reserve`.
