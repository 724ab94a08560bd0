# A successor fenced the wrong group (66.5)

**Found by.** A model tester.

**Symptom.** A killed program's delayed write landed after its successor's.

**Cause.** The instance file had a group's former addresses, which another group had taken. The successor never compared the
recorded server scope.

**Fix.** The channel for a proof expects that store, and no later referral to another store reuses it.

**Cost.** The successor waits 6 s in that case, as for an unreachable group.

**Tests.** `cluster/successor_fences_the_wrong_group`.
