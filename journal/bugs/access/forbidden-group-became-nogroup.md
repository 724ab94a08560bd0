# A forbidden primary group became group 65534

**Found by** an independent model tester of the wire protocol. A local user who claimed group 0 read and
overwrote a 0660 file of squashed root.

**Cause.** An ignored primary group was replaced by 65534, which is a real group. A mapped user without
groups got it too.

**Fix.** Such a caller has `Credentials::kNoGroup`, which matches no file. Its new files still get group 65534.

**Tests.** `wire/refused_group_becomes_nogroup`, `ClientRulesTest.CallerWithoutAPermittedGroupIsNotInGroupNobody`.

**Cost.** Such callers no longer share files through group 65534 unless their rule gives it to them.
