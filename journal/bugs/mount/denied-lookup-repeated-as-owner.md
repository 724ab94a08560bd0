# A denied lookup was repeated as the directory's owner (68.1, 68.2)

**Found by:** An independent model tester of access control. A user read a file in a directory that the server did not let it search: after
a `chmod 700` that raced with another process's `stat` (68.1), and at any time through a group that the client's rule ignores (68.2).

**Cause:** The fix of [16.5](refused-revalidation-drops-entry.md) took the kernel's search check for the server's, unless the caller had an ID 0.
After a denial it then confirmed the name with the credentials of the directory's owner. But the kernel knows no client rule, and checks against
its old mode if another reply has overtaken the new one.

**Fix:** No request has another user's credentials. Every caller is treated as squashed root was: its check counts only if the mode allowed all
users, or the server allowed this caller. Only then is a later denial taken for a `chmod` during the call, and the known name confirmed by its filehandle.
The ACCESS request at the search check, which keeps Linux 6.12 from dropping other processes' entries, is omitted while the kernel has no entry in the directory.

**Tests:** `mount/excluded_user_opens_file_after_chmod`, `mount/ignored_group_passes_private_directory`, and the cases of 16.5, also on Linux 6.12.

**Cost:** Round trips of a user's open and close below two directories of mode 0770, at 50 ms, one run each:

| | 0.5.0 | Now |
|---|---|---|
| First | 2 | 3 |
| Repeated | 1 | 1 |
| After another client's creation in the inner directory | 2 | 3 |

**What remains:** The overtaken reply can still make the kernel itself deny a user that has just been admitted. Holding back the older reply only moves
the race to the next request, so I did not build that. `mount/admitted_user_is_denied_once` shows it.
