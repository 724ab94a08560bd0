# An outage of the user database kept local users from reconnecting (9.12)

**Found by** reading, during the first fix of 9.12. A reload also hung, and `health` behind it.

**Cause.** Cached groups expired after 10 s, and the reload looked them up under the mutex that `health` needs.

**Fix.** Once a lookup has blocked for a second, expired groups apply, as they do to a connection that stays open. Each one that
was used is looked up again afterwards, and a difference applies the policy again. The settings file is read outside that mutex.

**Test.** `wire/user_database_outage_blocks_reconnection`.

**Cost.** None. A user without known groups still waits, and so does a reload of a file that names users.
