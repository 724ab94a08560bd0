# A whole restore left kernel clients unfenced (9.21)

**Found by** an independent model tester of the fence, with Linux 6.12. A client whose lock the restore had ended overwrote the next holder's
data in another file.

**Cause.** A restored store has no records of lock users.

**Fix.** Its first start stores a record that stands for all Linux clients. It is erased when a server has run for the retention period.

**Test.** `wire/kernel_lock_is_not_fenced_by_whole_restore`.

**Cost.** Until then, any kernel client whose reclaim is refused loses its open files, also without a lock.
