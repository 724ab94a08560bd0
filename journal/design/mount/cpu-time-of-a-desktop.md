# The CPU time of a desktop's mount

## Problem

A desktop on its own mount makes 200 record operations a second, each of three FUSE requests. They took twice or three times the CPU time of a FUSE
file system that does nothing. The goal was 60 us for each, and the floor 150.

## Cause and change

The loop counted as busy if a request came within 1 ms of the one before. So it polled between the requests of each operation, and for 200 us after the last.
`PollPolicy` backs off after misses, but each operation gave it two hits for its one miss. The loop now polls only after 128 requests without a pause of 1 ms.

`scripts/benchmark-mount --filter desktop`, in us of the program and its mount together, on a busy host. The program's start and its first 2 MiB of reads are included.

| | Ten operations every 50 ms | One every 5 ms |
|---|---|---|
| Local disk | 20, 25 | 61, 82 |
| Null file system, with a blocking read | 46, 55 | 129, 139 |
| Before | 137, 432, 146 | 261, 704, 280 |
| With this change alone | 86, 87, 82 | 197, 212, 238 |

The load generator's desktops work in tens, and meet the floor. A single operation every 5 ms does not.

## Roofline

The null file system is the bound: three requests, each with two wakeups, from cold caches. It alone is twice the goal for single operations, and just below it for tens.
The rest is 35 to 80 us, and includes the 2% of updates, which the null file system neither sends nor syncs. Its profile is flat: the lock handler, the cached read and the
fence all run on cold caches, and I found no one function worth removing. A program that needs less should use the library.

## Cost

Each request of a short run now needs a wakeup of the loop. That latency was not measured.
