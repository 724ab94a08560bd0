# A lease of 400 ms

## Problem

A silent primary costs one lease, and the target was 600 ms for the users' p99. A shorter lease risks needless failovers, and at 1 s a lapse
of the lease already closed every connection that had a reply to send.

## What had to change first

- **Other timeouts were multiples of the lease:** for disks, streams and etcd. None of them gets faster with a shorter lease, so they are now
  multiples of 1 s, or of a longer lease.
- **A lapse holds replies.** A reply without a lease waits in its connection, with all later output, and leaves when the lease of the same epoch
  is back. The lease is then checked under the connection's mutex. A check by the timer alone is wrong, because a stale reply can be queued between
  it and the release; `spec/fast_failover.pml` shows that. After 400 ms the connection closes, because a kernel client has no other sign of a
  failover. Calls without a session, such as a load balancer's NULL, still close it at once.
- **With commit on all members the default stays 1 s.** There the primary needs every standby's promise, and a silent one is removed after 400 ms. At
  a lease of 400 ms, a simulated test showed the lapse in between.

## A wrong guess: heartbeats need their own thread and mutex

They share the coordinator's mutex with every acknowledgement, so that seemed necessary. We measured it first, with a build that logged each gap above
50 ms between a primary's heartbeats, and each wait above 20 ms for the mutex. It ran two closes of five minutes at 8% of full size, with three members on
two cores and one disk, on a host with a load average of 20 to 170.

| | |
|---|---|
| Gaps above 50 ms, at an interval of 25 ms | 3; the longest was 51 ms |
| Waits above 20 ms for the mutex | 1, of 23 ms |
| Longest wait for a commit | 338 ms |
| Failovers | 0 |

The disk stalled for most of a lease, and the heartbeats did not notice. A thread of their own would also keep renewing the lease of a primary whose
coordinator is stuck. It was not built. Most of that host's load had a low priority; a machine that stalls as a whole for 400 ms needs a longer lease.
