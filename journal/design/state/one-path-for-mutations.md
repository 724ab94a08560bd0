# One path for mutations on the server

**Problem.** A review of 0.4.0 found that each operation made its own checks: 30 permission calls in 11 files, a deadline check in
seven, and its own `require_durable`. A new operation that omitted one compiled, and acknowledged early. Three copies of
(mode, uid, gid) and three tests of `0111` would each have been wrong once an ACL can deny a user.

**Design.** A `Mutation` has four steps that it must define: `check_access`, `wait_for_conflicts`, `plan_effects` and
`change_store`. `apply_mutation` calls them, and adds the deadline, the kernel client's guard, the audit record, the change report
and the wait for the log. Only it can reach a `Store`: `ServerState::store` is a `RecoveryStore`, and `Compound::get_store` a
`StoreReader`. A reply waits unless `plan_effects` sets `is_unstable`, which only a WRITE under a delegation does.

| Later feature | Where it goes |
|---|---|
| ACLs | A field of `FileSecurity`, read in `Authorizer::get_allowed_access`, `may_restrict_search` and `is_searchable_by_all` |
| Quotas | `apply_mutation`, between `plan_effects` and `change_store` |
| Retention | `apply_mutation`, after `check_access` |

**Options.**

| Option | Why not |
|---|---|
| One `std::variant` of plain descriptions, with a visitor for each step | The steps of one mutation share state: the stateid's open, the locked files, the mode without its set-ID bits. |
| A wrapper of the store that checks each call | The conflicts of a name change need two files locked across the call, and a store call does not know the stateid. |
| Report the change after the store call | A WRITE that fails after its first part would go unreported. The file's mutex is held throughout, so reporting first costs nothing. |

**What changed on purpose.** Every access check now precedes every recall, so a RENAME that may not replace its target recalls
nothing. A request past its deadline can get NFS4ERR_NOENT or NFS4ERR_EXIST where it got NFS4ERR_DELAY. A backlog of the audit log
delays only the changes that have an event.

**Cost.** Instructions for each iteration of `core_benchmark`, counted with callgrind. Its times varied by a factor of 1.6 between
runs of one binary on the loaded host.

| Iteration | 0.4.0 | Now | Change |
|---|---|---|---|
| READ and durable WRITE, with the store's work | 58,837 | 59,584 | +1.3% |
| LOCK and LOCKU | 10,743 | 11,137 | +3.7% |
| OPEN and CLOSE | 37,240 | 38,627 | +3.7% |

"Now" also has the kernel client's guard and the typed tables. The last two rows apply no mutation.
