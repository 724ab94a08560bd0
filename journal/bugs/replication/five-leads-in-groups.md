# Five leads in groups (46.8, 46.10 to 46.12)

| Lead | Result |
|---|---|
| A primary that hands over for a stalled disk does not log why (46.8). | Fixed. The core returned only the successor. Each decision now has a reason, and the driver logs it. `APrimaryWhoseDiskStallsSaysOnceWhyItHandsOver`. |
| `admin group` shows a killed standby as in sync for up to 0.75 s. | It does not. After SIGKILL, the first query showed it out of sync in 10 of 10 runs under each commit rule. After SIGSTOP it stayed in sync for 0.27 to 0.37 s in 10 runs, which is the time to tell silence from a delay. |
| Another program takes the last block of the only standby's disk (46.10). | Confirmed, and [fixed later](standby-without-a-free-block-stopped-commits.md). |
| Every read of the primary's pool fails (46.11). | Confirmed, and open. A repair writes the fetched block to the pool and reads it from there. Not tried: a handover after repairs that keep failing. It needs a rule that tells a dead pool from damage on every member. |
| etcd fails just after a switchover's probe (46.12). | Confirmed, and [fixed later](etcd-failure-during-a-switchover.md). |

The last three caused a wait or an error, and lost nothing.
