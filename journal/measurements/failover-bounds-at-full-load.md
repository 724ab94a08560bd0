# The failover bounds at full load (7.14): shown only on one machine

**Found by.** Earlier work.

**State.** The bounds were measured on separate machines, with up to a quarter of the close. One machine cannot run
three members beside the full close, which alone needs three quarters of it, so they were not measured again. In the
promise check of a cluster, writes resumed about 1 s after a primary was killed.

**Later.** With 256 KiB of data in each file, one machine does run them. In [those runs](failover-at-full-size.md), writes resume within 0.5 s of the fault,
and the desktops' p99 is below 60 ms again within about 1 s. Separate machines have not run the full close.
