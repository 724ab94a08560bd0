# The leads in the core, the library and access control

Model testers of 0.5.0 left 30 suspected faults without a script in these areas. A model checked each against the code after two rounds of fixes.
Five were reproduced with processes. For those that were fixed earlier, it read the code or the record, and did not run all their tests again.

## Reproduced

| Lead | Result | Case |
|---|---|---|
| The server's clock stops in a paused virtual machine | An exclusive open ran after its timeout. [Fixed](../state/paused-server-machine-applied-late-changes.md), except if both clocks stop. | `core/paused_server_creates_after_timeout` |
| ALLOCATE within the size keeps set-ID bits (68.23) | It did for the library; tmpfs and a mount cleared them. The store changed the mode only together with the size. Fixed: the mutation clears them first, as a write does. | `operator/allocation_keeps_set_user_id` |
| `readdir` of an open directory after a `chmod` (68.24) | `EACCES`, where tmpfs lists it. Open: NFS has no open state for a directory, so the server cannot tell this from a new listing. Reading it all at `opendir` would cost every open, and would not serve `rewinddir`. | `operator/open_directory_is_denied_after_chmod` |
| A moved file whose first 8 links are private is refused in `.snapshot` (68.25) | It is; with 7 it is read. Open: the limit bounds the work of each read, and only denies. | `operator/private_links_deny_snapshot_file` |
| A delegation is granted during a rename out of the rule's paths | [Fixed](../access/delegation-escaped-a-rename.md) after another tester had reproduced it. | `operator/delegation_escapes_rename` |

## Fixed earlier

| Lead | Where |
|---|---|
| With `write=wait`, a refused write returns success | [63.7](../state/refused-kernel-write-returned-success.md) |
| `copy_file_range` gives `EINVAL` | [63.12](../state/kernel-copy-of-a-hole-gave-einval.md) |
| A creating open below `.snapshot` gives `EROFS` | [63.15](../state/creating-open-of-a-snapshot-file-failed.md) |
| Another network namespace ends a fence | [63.3](../state/other-network-namespace-ended-a-fence.md) |
| OPEN's `change_info` differs without a creation | [Fixed](../state/open-reported-another-creation.md), without a test |
| A revoked client visits all files at each reply; `pthread_cancel`; `call_after`; buffers keep their size | [Fixed](../client/library-leads.md) |
| Thousands of waiters drain slowly | [61.14](../client/thousands-of-waiters-in-one-client.md) |
| An append under its own lock skips grace | [60.13](../state/locked-append-preceded-a-resend.md) |
| `may_use_file` ignores the device | That function no longer exists. |
| FENCE_DEAD succeeds without a match for another TLS identity, and does not wait for executing requests | It gives NFS4ERR_ACCESS, and NFS4ERR_DELAY while one executes. |
| The channel of a proof of death has no store ID | `verify_process_exit` sets it, and `find_or_add_group` compares it. |
| A stale `context->now` lets a truncation run late; a woken rename passes `is_revoked` | [66.4](../state/paused-server-applied-expired-writes.md) |
| A creating open gives `ESTALE` | [Fixed](../client/path-call-was-stale.md), without a test |
| RESUME_SESSION without a lease, or with a stale sequence ID | [Fixed](../state/resumption-without-a-lease-or-with-a-stale-sequence.md) |
| A switchover drops a range holder's extents | [60.1](../state/planned-stop-narrowed-bounds-during-a-reclaim.md): no bounds shrink during a reclaim. |

## Not reproduced

Calls were said to hang under one server restart a second, with revocations. In three runs of 50 s, 15 threads of five clients opened, locked and wrote through
148 restarts and 58 revocations in all. Each client completed over 11,000 updates, and every call ended within 0.1 s of the last restart.

## Not run

None of these can lose data, answer wrongly or grant access.

| Lead | By reading |
|---|---|
| BIND_CONN_TO_SESSION leaves a gap in the xids | Its xid is recorded if the connection has had a SEQUENCE. Otherwise the gap ends with the next request that is alone, or after 8,192, and only delays unlocks. |
| Call records have no limit | It holds: up to one row for each slot of a client that has changed something and did not end cleanly, for 15 days. A limit would have to refuse changes, or forget whether one ran. |
| Each fence rewrites the whole table in etcd | It holds; see 46.15. |
| 512 parked writes take all storage slots | It holds, but each is answered after 1 s and then queues behind the others. |
