# Shrinking five members to three left no voter (65.3)

Found by the model tester "group". Each restarted member refused the removed primary, which dropped it, until only the removed members were
voters.

**Cause.** Connections and heartbeats were accepted only from configured members.

**Fix.** Members follow any voter, as in [65.1](old-image-won-during-a-removal.md). A handover prefers a configured standby.

**Test.** `group/removing_two_members_strands_the_group`, `MembersFollowAPrimaryThatIsNoLongerConfigured`.
