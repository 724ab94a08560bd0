# A copy or write that exceeded a quota left a hole in a file of full size (48.1, 48.4)

- **Found by:** An independent tester of quotas.
- **Symptom:** `cp` of 3 MiB and 5,000 bytes failed with `EDQUOT`, and left a target of that size with 1 MiB of zeros. `rsync --append` kept them.
  A library write of that size did the same.
- **Cause:** The requests of one call, of 1 MiB each, were concurrent and independent. The short last one fitted after a refused one.
- **Fix:** A copy sends its parts in sequence, and gives a short count if space ends after the first. A write sends a short last part only
  after the others have succeeded. State: fixed for copies. A library write can still leave a hole if the server reorders its full parts, or space
  is freed between them, which its contract allows. Each write of a mount is one request.
- **Test:** `operator/refused_copy_leaves_hole`, `operator/refused_write_leaves_hole`.

| Option | Outcome |
|---|---|
| Truncate after the failure | It can remove another client's data. Not built. |
| **Only a short last part waits** | Chosen for writes: those of whole MiB are unchanged, and the others take one more round trip. Too weak for a copy, whose parts wait for the source's disk and so run in any order. |
| **All parts in sequence** | Chosen for copies, which POSIX programs resume by size. The concurrent parts hardly shared syncs: 53 for 50 MiB. It costs a round trip for each MiB, as a mount's writes do. |
| All parts of a copy in one compound | The call record would not tell how many ran before a crash. Not built. |
| An operation that refuses a part beyond the file's end | It would close the gap for writes, but needs a new extension, and resends the data of each part that arrives early. Not built. |

Medians of three alternating runs on loopback, on a heavily loaded machine:

| Call | Before | After |
|---|---|---|
| `cp` of 50 MiB | 0.10, 0.10, 0.10 s | 0.09, 0.11, 0.11 s |
| A write of 8 MiB | 24.3, 17.0, 20.5 ms | 17.1, 17.6, 14.0 ms |
| A write of 3 MiB and 5,000 bytes | 9.9, 6.3, 7.0 ms | 6.7, 7.5, 6.5 ms |

Three earlier runs of the `cp` gave 0.09, 0.10 and 0.11 s before, and 0.12, 0.12 and 0.10 s after. A copy onto a full disk left a prefix before
the change too, in the one layout that was tried.
