# The limits of `--delegate-to-all-clients` (2.18, open)

A review of the proofs, by reading; no code was tried. The option is off by default.

| Fault | What the server sees | What it could do |
|---|---|---|
| A host that is cut off keeps granting locks | Nothing: such a lock sends no request, and Linux checks no deadline. | Never revoke that delegation. One unplugged host then blocks its files without a bound. |
| A local unlock overtakes a killed program's write | Only the write, which is the same request as the next holder's. | Nothing. |
| A page that is rewritten with just-replaced bytes is dropped in part | The same request as the write-back of a stale page. | Fail both. Every correct program with a dirty page beside another client's record then loses its write. |

Each needs a change in Linux, or no delegation, which is the default. The new mount command does not remove the third: `sync` shortens the time for which a page is dirty, but no request shows that option.

**Tests**, as expected failures: `wire/stale_page_guard_drops_rewrite`, and `operator/paused_machine_grants_after_revocation`.
