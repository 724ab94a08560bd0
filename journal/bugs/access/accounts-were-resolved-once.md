# Accounts in the rules were resolved once, by the parser (13.4, 13.5)

**Symptom.** One deleted account in `map_to_user`, or one with 18 groups, failed every reload and the next start. A user
who was removed from a group kept its access until a reload.

**Cause.** The parser read the user database. So a fact about the host counted as a syntax error, and was then frozen.
`users`, `groups`, `map_to_groups`, `trusted_users` and `monitor_users` had the same two faults.

**Options.**

| Option | Result |
|---|---|
| Look the account up when a client connects | Leaves out open connections, which last for weeks. Not built. |
| Parse the rules again on a timer | Repeats up to megabytes of parsing, and loses the file's line numbers for shared rules. Not built. |
| Keep names in the policy, and resolve them in a step of their own | Chosen. |
| Keep the last answer while the database fails | `getgrouplist` reports no errors, and a failing source can look like an unknown name, so the bound would not hold. Not built. |

**Fix.** `resolve_accounts` runs at the start, at each reload, and after a pause of 20 times its own duration, between 5
and 30 s. The policy is replaced only if an ID changed. An unknown name in a list is left out, which can only narrow
access. An unknown name in a mapping refuses the rule's clients: leaving a group out would open a file with mode 0604, and
removing the rule would let the client match a later one.

**Cost.** A misspelt name is now a warning and no longer an error. A directory service that answers "unknown" during its
outage refuses the mapped clients until it returns. With a local database, the removal took effect within the case's 7 s.

**Tests.** `AccountResolutionTest`, and the cases of 13.4 and 13.5, which fail on 0.4.0.
