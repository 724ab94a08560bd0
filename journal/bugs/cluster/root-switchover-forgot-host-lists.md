# After a switchover of the root group, unlocks waited for unrelated groups (43.4)

**Found** by a model tester. The root group kept the other groups' lists of kernel clients in memory. A new primary had none from a group that was down, so every unlock waited for that group.

**Fix.** The root group stores the lists, and a group serves a new host only once its entry is durable. The caller repeats the same list until then, because a newer one could have new hosts for ever.
A group of 0.5.0 takes any result for a confirmation, so it gets none until then. `spec/host_registry.pml` fails without that wait (`WITHOUT_DURABLE_LIST`).

**Cost.** A host's first use of a volume waits for one log sync of the root group.

**Test.** `cluster/kernel_unlock_waits_after_root_switchover`.
