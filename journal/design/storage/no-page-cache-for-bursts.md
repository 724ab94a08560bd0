# The store allocates no page cache ahead of a burst

While a pool was quiet, `BlockFiles::prepare_burst` allocated page cache past its end: an eighth of the pool, up to 640 MiB. That size was what one close writes, and its gain was [never measured by itself](../client/cold-updates.md#cpu-time).
It also needed 2 s in which the pool did not grow.

The real bound on growth between two checkpoints is the log, which is 512 MiB to 4 GiB, and allocating that much on a guess would evict useful pages. So the choice was to keep it or delete it.

Full closes on a new store with 128 KiB in each file, [in rotating order](../../bugs/storage/writeback-delayed-commits-on-a-slow-disk.md#result). An asterisk marks a run from which the hypervisor took over 1.2 cores.

| | Handoff p99, ms | Durable write p99, ms | Server cores in the storm |
|---|---|---|---|
| With it | 7.1, 211\*, 3.0 | 6.6, 71\*, 5.2 | 7.4, 6.9\*, 6.9 |
| Without it | 5.7, 11.8\*, 3.1 | 6.8, 11.5\*, 4.7 | 7.3, 7.3\*, 7.2 |

No gain shows, so it is deleted. A close after a long idle time was not timed. `prepare_growth` still prepares 8 MiB ahead of a growing pool. The hole that 0.5.0 may have left at a pool's end is merely not prepared.
