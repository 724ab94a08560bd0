# Where the close's time goes

## Questions

1. On one machine with 32 cores and no other work: how far is the close from the hardware's limit, and why are the slowest 1% of the handoffs slow?
2. At which load does it break, and why?
3. Does a group of three on separate machines carry the full close, and does a failover then keep its bounds?
