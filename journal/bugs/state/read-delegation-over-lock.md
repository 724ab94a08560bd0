# A read delegation was granted over an exclusive lock (2.11)

**Found by.** An independent model tester of the wire protocol and the kernel client.

**Symptom.** With `--delegate-to-all-clients`, a client could grant itself a shared lock inside an exclusive one.

**Cause.** The check for writers looked at opens only, and a lock outlasts OPEN_DOWNGRADE.

**Fix.** It looks at exclusive locks too, for grants and reclaims alike.

**Tests.** `wire/read_delegation_over_write_lock`.

**Cost.** One search of the lock table.
