# A resend replaced a later stable write

**Found by.** An independent model tester of the clients.

**Symptom.** An unstable and then a stable write of the same bytes both succeeded. After a server crash,
the file had the bytes of the first.

**Cause.** The client took the order of the replies for the order of execution. A retransmission
reversed the replies, so it kept the earlier write for its resend.

**Fix.** A write waits for the reply to each unstable write in flight that it overlaps.

**Tests.** The fault case 1.15.

**Cost.** That write, and the file's writes behind it, wait for one round trip.
