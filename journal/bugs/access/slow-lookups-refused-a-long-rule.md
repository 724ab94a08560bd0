# Slow lookups refused the clients of a long rule (76.1)

Found by a model tester of the fixes. It is a regression from the fix of 68.13. With 800 names at 100 ms each, clients were refused from second 60 of each refresh.

**Cause.** The timeout for a blocked user database counted from the end of the previous rule, not of the previous lookup.

**Fix.** Each lookup reports progress.

**Test.** `operator/slow_lookups_refuse_long_rule`, and `EachLookupReportsProgress`.
