# One rolling restart that upgraded a group and removed a member stopped it (76.2)

Found by a model tester of the fixes. It is a regression from the fix of [65.1](old-image-won-during-a-removal.md).

**Cause.** The removed member kept 0.5.0, so it became the primary. Its heartbeats lack its address, so the others could neither follow it nor count it as replaced.

**Fix.** For such a sender, a member tries the source of its connection, and the hosts that a primary has listed for clients but group.toml lacks, each with the member's own port.
A wrong one refuses the connection. Nothing exact exists: 0.5.0 stores no addresses.

**Failed attempt.** I first used only the sender's own list. It sends that only as primary, and its election needed the others' answers.

**What remains.** If that member has another port, or neither host is its address, the group waits, and says to list it in group.toml again.

**Test.** `group/upgrade_with_removal_stops_group`.
