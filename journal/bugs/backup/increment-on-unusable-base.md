# An increment succeeded on a base that cannot restore

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** A base with a flipped bit, or a piped one with lost ranges, was continued with status 0.
  After a rollback of a whole group, positions of two histories could coincide.
- **Cause:** Only headers and end frames were read, and a base was identified by its position alone.
- **Fix:** The whole chain is verified, and a defect gives a full backup. A backup records its epoch's
  random first position in a row that earlier versions ignore, and the server compares it. A base that is
  absent still cannot be verified.
- **Tests:** `known_13_increment_of_unusable_base`, `piped_incomplete_base_is_accepted`,
  `DamageAnywhereInTheChainGivesAFullBackup`, `ABaseFromAnotherHistoryAtAnEqualPositionGivesAFullBackup`.
- **Cost:** Each increment reads its whole chain.
