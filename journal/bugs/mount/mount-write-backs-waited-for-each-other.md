# Mounts that wrote back one file waited for each other

**Found by:** An independent model tester of the mount's fixes (fault 3.26, severity 2). Three mounts stored into mappings of one file,
and also opened or linked it. Write-backs took 1 s each, and locks up to 20 s. Since readable opens watch the size, appends to
another file stalled too: 84 in 20 s, instead of 31,000.

**Cause:** A mount with a write-back in flight acknowledged its running round early, but began the next only when that round had
timed out. The other mount's write-back waited for that next round. Each round also queued an invalidation of its own.

**Fix:** An update stops holding its round as soon as its own file has a write-back in flight. One invalidation serves all
updates that preceded it.

The early acknowledgement is gone, so a write-back no longer leaves other files stale (3.9). That remains for the same file: its
invalidation waits for the write-back, which can wait for the writer's mount.

**Tests:** `mount/write-back-stalls-other-writers`, and `mount/stale-mapping-during-write-back`, which is open with `--same-file`.

**Cost:** None measured. With five mounts that store into one file every 2 ms, four of them 10 ms away, an unrelated lock and unlock
still took up to 2.3 s, instead of 41 s.
