# Without a boot ID, a cloned disk proved a live program dead (61.3)

**Found by.** A model tester.

**Symptom.** With `/proc` mounted as `subset=pid`, a clone of a virtual machine got a lock that the original still had.

**Cause.** The instance file accepted an empty boot ID. Device, inode and birth time are equal in a clone of the disk.

**Fix.** Without a boot ID, only a file on a tmpfs is created or accepted.

**Cost.** Such a program has no proof of its death after its user's last logout.

**Tests.** `library/clone_proves_death_without_boot_id`.
