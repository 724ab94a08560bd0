# `admin locks` named the holder's parent (6.15)

**Found by.** Earlier work on administration.

**Cause.** An owner's name contains the ID of the process that first locked, and an open file description is one
owner.

**Fix.** If another process uses an owner that has no lock and no pending call, the library frees the owner and
names it again. The mount records every requester, so `revoke --pid` finds the new one. While a description holds a
lock, its further locks keep that name, because they have one owner.

**Test.** `operator/locks_name_parent_of_holder`.

**Cost.** Up to a round trip when the process changes.
