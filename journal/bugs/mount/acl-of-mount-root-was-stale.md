# The ACL of a mount's root was stale by path (68.19)

**Found by:** An independent model tester who compared the manual with the mount.

**Cause:** The mount answered from the last attributes, and the kernel keeps an ACL until the next lookup, which the root never gets.

**Fix:** The root's ACLs come from its lease or from the server, and the mount drops the kernel's copy before that lease ends. Without a lease, it does so after 10 ms:
at once would make the kernel discard the attributes of every concurrent path.

**Test:** `operator/acl_of_mount_root_is_stale`.
