# Tests expected a diverged member to rejoin

**Found by** the first full test run after the fix of 65.4. Its author had run neither the procedures nor the slow cases.

**Symptom.** Both seeds of `procedures` and two cases of 6.7 timed out while they waited for three members in sync.

**Cause.** Each brings back a disk with acknowledged writes that the group has abandoned, and expected the group to overwrite it. That is the loss
of 65.4: such a member now stays out.

**Fix.** The tests require the member's report of the conflict, empty it as the manual says, and then make their former checks.

**A race in that fix.** 6.7 killed the primary just before the others. In one full run a standby took over in between, so its abandoned disk had
epoch 3 while the restored group had 2. It stayed out, but reported an outdated etcd key instead of the conflict. The script now ends etcd first.
