# An empty member of 0.3.0 stops a half-upgraded pair (7.24, open, not attempted)

Seen by an independent model tester of the operator's procedures, and repeated by one of replica groups. The group serves again once
that member runs this version, as `admin group` and the log say.

**Cause.** The empty directory has a new disk ID, and `may_stream_to` admits an earlier version only if it is in the in-sync set.

**Test.** `group/empty_earlier_member_stops_pair`
