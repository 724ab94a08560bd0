# After an upgrade, a shared rule of 0.5.0 refused every client (85.21)

**Found by.** A model tester of upgrades, by reading. Another model reproduced it. It was a regression of [the fix of 68.6](rule-that-could-never-match.md).

**Symptom.** A member of 0.5.0 had shared a rule with the subject `CN=laptop, O=Firm`. An upgraded member without rules of its own took over, and refused all clients.

**Cause.** The stricter check of patterns also applied to shared rules, and rules that cannot be parsed refuse everybody.

**Fix.** In shared rules such a pattern is kept. It matches no client, as on 0.5.0, and `health` warns. A member's own settings file is still refused.

**Cost.** Until the operator corrects that pattern, its client can match a later, wider rule, as it did before the upgrade.

**Test.** `group/inherited_rule_of_0_5_0_refuses_all_clients`.
