# A new root primary lacks the host lists (43.4, open)

Found by an independent tester. With one group down, a switchover of the root group made a kernel client's unlock wait for that group, which it had never used.

**Cause.** The `HostRegistry` is in memory. A new primary must assume that a group which has sent it no list has every host. That is safe, but it waits:
[the design](../../design/cluster/direct-drains.md) accepted this price, and the manual did not state it.

**Not tried.** Storing the lists in the root group. A host's first use of a group would then wait for that commit, a restored store must not trust its lists, and
`spec/host_registry.pml` must change first.

**Test.** `cluster/kernel_unlock_waits_after_root_switchover`
