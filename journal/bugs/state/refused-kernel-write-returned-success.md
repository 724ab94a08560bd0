# With the manual's mount options, a refused `write` returned success (63.7)

**Found** by the model tester "leads". After `admin revoke`, `pwrite` returned 5, and the server kept the old bytes.

**Cause.** With `write=wait` alone, Linux waits for the reply but does not report this error at that call.

**Fix.** The manual's command has `noac`, which implies `sync`. The scripts read their options from the manual.

| Options | Refused write | Read of a guarded file that is open for reading | The same, open for writing |
|---|---|---|---|
| `write=wait` | Success | Not run | Not run |
| `write=wait,sync` | EIO (the tester's run) | Stale | Stale |
| `write=wait,noac` | EIO on 6.1 and 6.12 | Current on 6.1 and 6.12, and an error after a lost lock | Stale on 6.12; with `noac` alone also on 6.1 |

The last column was a surprise: we had expected `noac` to fix every read. See [the attempt at 9.22](kernel-guard-lock-misses-other-files.md).

**Cost.** A round trip for each read, `stat` and lookup. Not measured.

**Tests.** `wire/refused_kernel_write_returns_success` and `wire/kernel_reads_are_stale_under_a_guard`, each also with `--linux-6.1`.
