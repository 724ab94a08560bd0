# A live rename was taken for a killed program's retry (63.5)

**Found** by the model tester "leads". The killed program's rename was in a pause of 6.4 s. An identical request was counted as its retry, the lock passed on, and the real retry replaced the next holder's file.

**Cause.** A change stayed pending for 0.3 s after a reply that causes a retry. That covers a WRITE, but Linux doubles a RENAME's pause from 0.1 s to 15 s.

**Fix.** The server doubles the same pause for each such reply, and adds an eighth for the slack of Linux's timers. Identical requests only make that longer. After a restart the count is unknown, so it assumes 15 s.

| Other option | Why not |
|---|---|
| 15 s for each rename | One delayed attempt would stall the host's unlocks for 15 s, instead of 0.4 s. |
| The source directory in the key | It does not help with a second mount, and would void the refusals that 0.5.0 has stored. The margin covers both cases. |

**Cost.** The host's unlocks wait for up to an eighth of the pause after a real retry. With a delayed rename at a restart, they wait until 17 s after the start. In the script the lock passed on after 6.6 s; the tester's control took 5.5 s.

**Tests.** `PendingChangeTest.UnlockWaitsForThePauseOfARenameThatAnIdenticalOneWasTakenFor`, and `wire/killed_rename_is_taken_for_live_rename` on Linux 6.12.
