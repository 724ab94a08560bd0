# A blocked account lookup kept a withdrawn membership in force

**Found by** a model tester, from the manual's limits (68.13).

**Symptom.** While `getgrouplist` blocked, a mapped user who had left a group read that group's file after 100 s.

**Cause.** The last result applied without a bound.

**Fix.** Once one rule's lookups have blocked for 60 s, the server refuses the clients of every rule that needs the user database, as it does when
the directory service fails. The time counts from the last progress, not from the start of the pass, so thousands of slow rules refuse nobody.

**Cost.** Those clients lose their locks if the outage lasts another lease. Rules with only numeric IDs and `map_to_groups` are not affected.

**Test.** `AccountResolutionTest.WithoutTheDatabaseOnlyRulesWithoutNamesApply`, and `operator/blocked_lookup_keeps_withdrawn_group`, which takes over a minute.
