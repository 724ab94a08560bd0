# Lock table

## Problem

The library's whole budget for a delegated lock and unlock is 100 ns, and a typical file has about
four locks (150,000 on 40,000 files). The same table serves files with 100,000 locks, where three
queries must not be linear: a conflict check among many overlapping shared locks, a whole-file check
by an owner that holds nearly all locks itself, and the release of one owner among many.

## Options

- **A sorted map of disjoint segments, each with its set of owners.** Rejected without building it:
  n staggered shared locks make n segments with up to n owners each.
- **An interval tree that stores each subtree's largest end.** It finds an overlap in O(log n), but
  has to step over the caller's own locks one by one. `F_GETLK` on the whole file by the owner of
  100,000 locks would visit all of them.
- **The same tree with two entries per subtree:** the lock that ends last, and the one that ends last
  among the other owners. Whichever owner is excluded, one of the two answers the query, so it is a
  single root-to-leaf walk. Shared and exclusive locks have a tree each, and a B-tree ordered by
  owner finds the ranges to split and merge. libstdc++'s `pb_ds` tree does the balancing.
- **An unordered array** with linear scans.

Neither of the last two wins everywhere, so the table began as an array up to 128 locks and an index
above that, and an array again below 32. The split and merge logic exists once, above both.

## Measurements

`lock_table_benchmark`, one run on an idle 32-core 2.6 GHz virtual machine, in ns:

| Locks held | Representation | Lock + unlock a free record | Shared lock + release over n shared owners | Whole-file test by the only owner |
|---|---|---|---|---|
| 0 | array | 11 | 9 | 2 |
| 4 | array | 21 | 29 | 4 |
| 50 | array | 54 | 129 | 29 |
| 127 | array | 109 | 316 | 71 |
| 130 | index | 288 | 598 | 39 |
| 10,000 | index | 899 | 1,131 | 84 |
| 100,000 | index | 1,953 | 1,003 | 116 |

The first column includes the benchmark's random number. At the limit of 128 the array is still twice
as fast as the index for updates and half as fast for tests, so the exact limit matters little. The
index allocates a node per lock; the array allocates nothing in steady state.

## Short-lived locks in a large table

Most locks are released before the next is taken, so inserting them into three trees is wasted. An
indexed table now keeps its newest 8 locks in the array and only searches the index. Lock and unlock
of a random free record, three alternating runs on a loaded machine, in ns:

| Locks held | Always indexed | Newest 8 in the array |
|---|---|---|
| 130 | 272, 281, 179 | 65, 66, 66 |
| 10,000 | 825, 817, 562 | 248, 226, 221 |
| 100,000 | 2,022, 1,914, 1,078 | 1,324, 1,668, 919 |

At 100,000 locks the cost is the cache misses of the search.

This made the index faster than a full array (66 ns against 109), so the limits are now 64 and 16.

## Exclusive locks in a B-tree

A handoff of 10,000 locks took 12.7 ms at the median even as one LOCK_TRANSFER, and the server's insertions
were half of that: each updates the summaries on a path of the red-black tree.

Exclusive locks are disjoint, so they need no interval tree. They are now a B-tree by offset. A second B-tree
has the locks whose predecessor has another owner, so a search still skips its caller's locks in one step.
Three alternating runs on a loaded machine:

| 10,000 locks | Interval tree | B-trees |
|---|---|---|
| Insert all, ms | 6.6, 8.5, 7.0 | 2.4, 2.4, 2.4 |
| Whole-file test by their owner, ns | 36, 41, 37 | 13, 12, 13 |
| Median handoff in `many-locks.toml`, ms (one run) | 12.7 | 6.5 |
