# An unmapped ACL entry gave `EINVAL` in a user namespace (68.20)

**Found by:** An independent model tester of the mount's assumptions.

**Cause:** The kernel rejects a whole ACL if the mount's namespace does not map one of its IDs.

**Fix:** The mount omits those entries. A program that edits the ACL would then delete them, and so lift a denial, so a change that leaves an extended ACL keeps them. That part has no test.

**Test:** `mount/unmapped_acl_entry_fails_all_users`.
