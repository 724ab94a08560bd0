# A replaced primary answered after an older image had shortened a promise (65.15)

Found by the model tester "election". A standby returned with an image whose lease was 1 s instead of 10 s, and took over while the primary
still served.

**Cause.** The primary kept the promise of the standby's previous process, of which the image knew nothing.

**Fix.** A new process of a standby ends the previous one's lease, before the primary's echo lets it catch up. A restarted candidate also
needs witnesses that have ended their promises and left the previous epoch, under both commit rules.

**Failed attempt.** I first required only that the witness's promise had ended. Spin refuted that within 1.4 million states: the witness
reported, and then granted the old primary a new lease, which completed the forgotten one.

**Cost.** After a restart of all members, the election waits for the lease of the last one that starts, not only for the candidate's.
Members of 0.4.0 do not report their promises, and are refused.

**Test.** `group/old_image_shortens_promised_lease`, `ShortenedLeaseTest`, and `WITHOUT_DROPPING_LEASE_OF_PREVIOUS_PROCESS` and
`WITHOUT_WITNESS_LEASE_WAIT` in `spec/failover.pml`.
