# etcd's failure during a switchover left no primary (46.12)

Found by a model tester. etcd failed after the switchover's probe, and before the successor's claim.

**Cause.** The primary released its epoch before etcd had the next one, and a release cannot be undone.

**Fix.** The primary writes the successor's claim itself (`HandoverClaim`), and serves until etcd has it. It then stops its log, releases its epoch, and only then adopts
the new state. Safety needs nothing new, because any claim may land at any time and any member may learn of it late. `spec/failover.pml` holds with this claim and
with a release that ends the successor's promise in the next epoch (3,409,636 states).

That alone passes the case, and only moves the window: a new primary also [confirms the shared rules](takeover-used-outdated-rules.md) in etcd. So the predecessor's last
heartbeats name the rules that it had applied. If the read fails, a successor with those rules or later ones serves, as the predecessor would have.

**Rejected.** Undoing the release. The successor may already have the claim, and the primary has destroyed its service.

**What remains.** A group other than the root group reads the volume map after each takeover. SIGTERM hands over as before, since that primary stops anyway. A successor
that lacks the last entries after 200 ms must yield, which needs etcd.

**Cost.** A claim that timed out can land when etcd returns, and the primary then hands over. If etcd fails after the claim, the successor first waits 0.4 s for its read.

**Test.** `group/etcd_fails_during_switchover`, `group/successor_without_etcd_does_not_serve`, `ASuccessorNeedsNeitherEtcdNorTheLeaseAfterThePrimarysClaim`, `SwitchoverScheduleTest`.
