# A call that waited for a destroyed group did not follow its volume (84.3)

**Found by.** A model tester of clusters, from an earlier tester's lead.

**Symptom.** A group with two volumes was destroyed, and one was reassigned. An open there waited for 45 s and more. When the other volume went to a
third group, the open gave `ENOENT` for a file that existed.

**Cause.** The new referral applied only to later calls. The open stayed in the former group's queue, and that connection later went to the third group.

**Fix.** When a referral leads to another store, that group's unsent opens and lookups by path fail as if they had met a referral. A call that gets
such an error, or `ENOENT`, resolves its path again if a referral has changed since its attempt began.

The first fix covered only unsent requests, and another model tester showed the same wait for a lookup in flight (88.3). A sent lookup, or an open
that neither creates nor locks, is now abandoned as at a timeout: its slot stays in use, and a late reply is discarded or undone.

**Cost.** None.

**What remains.** A creating or locking open that was already sent to the destroyed group waits until all that group's volumes are reassigned
(`--sent --create`, an expected failure). So does a call that uses one of its filehandles. The session cannot tell whose volume a request is for, and repeating one of
another volume could take effect twice.

**Tests.** `cluster/pending_call_misses_reassignment`, also with `--split` and `--sent`; `cluster/sent_call_misses_reassignment`.
