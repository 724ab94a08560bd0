# A reload confirmed reverted rules that a successor then replaced (84.2)

**Found by** a model tester of groups. The fix that commits the rules of a SIGHUP to the log caused it, so no release has it.

**Symptom.** Within one second: SIGHUP applied wider rules, the primary handed over, and `admin reload` there returned to the earlier ones, with `rules copied: yes`. That machine
was then lost, and the successor enforced the wider rules for good.

**Cause.** The member forgot the rules in the log when it stopped being the primary, and still counted the copy of the earlier text.

**Fix.** It keeps that publication. Its next rules get a later time, and only a copy that is at least as late counts.

**Cost.** Such a reload waits for a new copy, about 2 s.

**Tests.** `group/reverted_rules_return_after_switchover`, which can miss its second on a busy host; `RevertedRulesAreCopiedAgainAfterAHandover`
