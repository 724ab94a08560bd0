# Writeback delayed commits on a slow disk (81.1)

## Question

Two of six closes on a new store had a handoff p99 of about 200 ms after the [burst buffer](../../design/storage/no-burst-buffer.md) was removed. Does the store do worse than 0.5.0 on a disk of limited
bandwidth or requests a second, and why? The development machine is shared and its disk cannot be limited, so this needs one separate machine of 32 cores with a capped disk.
