# A primary with one starved standby does not hand over (7.21, open, not attempted)

Found by an independent model tester of the core. The primary cannot reach one standby, and its large packets to the other are lost.

**Cause.** `find_starved_standby` needs two starved standbys, which shows that the primary's own link is at fault. With one, the fault
may be on the successor's link. That successor would never commit its epoch, and reads and locks would stop too.

**Test.** `group/starved_only_standby_gets_no_handover`
