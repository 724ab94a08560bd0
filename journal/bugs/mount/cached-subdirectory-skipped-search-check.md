# The directory cache kept a restricted directory open (68.3)

**Found by:** An independent model tester of access control. Under `map_to_user`, a user opened files below a directory 30 s after it had been
restricted to a group that the user has only on its desktop.

**Cause:** The cache answered the lookup of a subdirectory for any caller without an ID 0, because the kernel's check had passed.

**Fix:** In a directory that not everyone may search, the caches serve only callers whom the server has allowed since its last change. It remembers 64 of them
instead of 4, and also learns from a predicted open, which otherwise would have paid an ACCESS request each time. A late reply with an older mode no longer marks
a directory as searchable by all.

**Test:** `mount/mapped_user_passes_restricted_directory`.

**Cost:** See [68.1](denied-lookup-repeated-as-owner.md).
