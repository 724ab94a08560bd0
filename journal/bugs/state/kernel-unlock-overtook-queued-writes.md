# A kernel client's unlock overtook a killed child's queued writes

**Problem (18.6).** On Linux 6.12, a parent held a guard lock, killed its child during a direct write of 128 MiB, waited for it and
unlocked. About 80 WRITEs arrived after the LOCKU, and overwrote the next holder's data.

The guard waited only for changes that had arrived, because we believed that Linux sends in order. It does so only within a process:
`__rpc_list_enqueue_task` and `xprt_request_enqueue_transmit` group the slot queue and the transmit queue by `tk_owner`, and serve
the groups in turn. The first LOCK of the resend window relied on the same wrong premise.

**Options.**

- Wait for a request with `sa_highest_slotid` 0. That is exact, but a host that is never idle could never unlock.
- Wait for a new request on each lower slot. An idle slot looks like one whose request is in transit, so most concurrent unlocks would wait.
- Chosen: the request must report a free slot, so that none waits for a slot, and every earlier xid must have arrived. Linux
  assigns consecutive xids after the slot, in its host's byte order, so the server follows both orders. A gap that never fills ends
  with a request that is alone, or after 4,096 to 8,192 requests.

A postponed LOCKU gets DELAY and is not parked: only a new attempt reports the slots again, and its check then runs in arrival order.

**Measured**, once each, with Linux 6.12 in QEMU on a loaded host. The next holder got the guard after all 128 MiB, and after all of a
write of 56 MiB, which leaves slots free and so needs the xids (before: after 7 MiB). With four processes that each lock, write and
unlock their own file, 42 of 604 unlocks took over 90 ms, and 1 of 317 before; each postponement costs Linux's 100 ms. During a
buffered copy the longest unlock took 0.18 s, and 0.21 s before, but that guest wrote only 10 MB/s and did not keep its slots full.

**What remains.**

- A host that keeps its last slot busy cannot unlock until that ends.
- A request that Linux has started, but that has no xid yet because its worker has not run, is invisible. So is one on another
  connection of `nconnect`.
- After a restart, other clients' locks wait only for the requests that had a slot and for 0.3 s more (2.2, `--unseen`).
