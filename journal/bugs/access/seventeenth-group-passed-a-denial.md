# A 17th group passed an ACL's denial (68.14)

**Found** by the model tester "assumptions". A user with 17 groups on a kernel client read a file with `group:9000:---`.

**Cause.** AUTH_SYS carries 16 supplementary groups, and the server took a full list for a complete one.

**Fix.** Linux sends the lowest IDs, so the caller of a full list may be in any higher group. It gets the rights of `other` only if no such group denies them, in the ACL or in the mode.
The library sends longer lists itself, and is exempt. Looking the groups up would need the server to know every client's users.

**Cost.** A user with 16 or more groups is also refused where a higher group that it is not in has fewer rights than `other`.

**Tests.** `AclEvaluationTest.AFullListOfGroupsMayLackAnyHigherGroup`, and `wire/seventeenth_group_passes_denial` on Linux 6.12.
