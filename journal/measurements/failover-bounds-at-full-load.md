# The failover bounds are not shown at full load (7.14): not fixed

**Found by.** Earlier work.

**State.** The bounds were measured on separate machines, with up to a quarter of the close. One machine cannot run
three members beside the full close, which alone needs three quarters of it, so they were not measured again. In the
promise check of a cluster, writes resumed about 1 s after a primary was killed.
