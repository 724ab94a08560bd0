# A primary that lost large packets stayed

Found by an independent model tester of replica groups. With packets of over 1,500 bytes dropped, heartbeats
passed, the log did not, and writes waited for ever.

**Cause.** Every rule for a handover needed a healthy standby, and both looked unhealthy.

**Fix.** A primary hands over if nothing has committed for ten leases while two reachable standbys with free
space have stored all that they received.

**Tests.** `group/primary_loses_large_packets`

**Cost.** None.
