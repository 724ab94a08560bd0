# A primary with one starved standby does not hand over (7.21, open, attempt failed)

Found by an independent model tester of the core. The primary cannot reach one standby, and its large packets to the other are lost.

**Cause.** `find_starved_standby` needs two starved standbys, which shows that the primary's own link is at fault. With one, the fault
may be on the successor's link.

**Failed attempt.** The primary also handed over to its only reachable standby if that one's heartbeat showed a round trip to another
member. The case passed. With the packet loss on the standby's link instead, which the primary cannot distinguish, the role moved three
times, and from about 21 s on no member served. Without the change, reads and locks continue there. It was undone.

**Test.** `group/starved_only_standby_gets_no_handover`
