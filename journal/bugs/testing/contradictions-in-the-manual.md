# The manual contradicted itself in six places (10.5)

**Found by.** A model that listed the manual's promises.

**Cause.** Each rule was stated on several pages, and only some had its exceptions.

**Fix.** All now say what the code does.

| Subject | The code |
|---|---|
| Repairs by `check` | Replaces no data. Frees unreferenced blocks only if every index and history is readable and consistent. |
| Copies of damage | A block that no member has gives errors on a new replica too, and is never served as data. |
| Order of waiters | A request can pass a blocked waiter. The resulting starvation is open, as 2.16. |
| Calls after a revocation | They fail if the client lost a lock, a write or its access to the file. Otherwise it opens the file again. |
| Names on the monitor | Root, the server's user, `trusted_users` and `monitor_users` see them, and off loopback every other host. |
| Length of grace | One lease for an absent client, and up to two for a slow one. That is open, as 2.17. |

**Test.** None: only text changed.
