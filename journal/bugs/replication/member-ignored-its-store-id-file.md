# A member ignored its store ID file

- **Symptom (17.4):** A service that was turned into a member started without its data disk. The group then served a new, empty store.
- **Cause:** Only a single server read `store_id_file`.
- **Fix:** A member records its store too, and refuses a directory with the data of another. Its heartbeats name the recorded store, so
  no member starts a group with another one.
- **Rejected:** Refusing an empty directory, as a single server does. That is how a member's disk is replaced.
- **Test:** `group/member_ignores_store_id_file`.
