# A call that waited for a destroyed group did not follow its volume (84.3)

**Found by.** A model tester of clusters, from an earlier tester's lead.

**Symptom.** A group with two volumes was destroyed, and one was reassigned. An open there waited for 45 s and more. When the other volume went to a
third group, the open gave `ENOENT` for a file that existed.

**Cause.** The new referral applied only to later calls. The open stayed in the former group's queue, and that connection later went to the third group.

**Fix.** When a referral leads to another store, that group's unsent opens and lookups by path fail as if they had met a referral. A call that gets
such an error, or `ENOENT`, resolves its path again if a referral has changed since its attempt began.

**Cost.** None.

**What remains**, from reading. A call that was already sent to the destroyed group, or that uses one of its filehandles, waits until all that group's
volumes are reassigned. It may have had an effect there, or names a file that is abandoned.

**Test.** `cluster/pending_call_misses_reassignment`, also with `--split`.
