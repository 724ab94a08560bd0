# Repairing a snapshot history

## Problem

A history holds a file's old rows and block maps. A block map holds local addresses, so no other member has the same
bytes. With `history.0` deleted on the primary of three running members, a member with an empty disk never came back:
each copy failed at the first such file, although the third member had every version.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The damaged member leaves and takes a new copy | It already works by hand. But a primary must hand over first, the group has two copies for hours, and two members with damage in different files cannot help each other |
| Restore the versions with all changed blocks marked lost, and let the block repair fill them | That repair rewrites one version at a time. A block that 300 snapshots share would be stored 300 times |
| Send checksums, allocate a block for each, and let the repair overwrite them in place | It keeps the sharing, but builds every node of the file in one step under the apply mutex |
| Build each version from the next later one, newest first | Kept |

A subtree of the later version that has not changed since the start of the lost one is shared. The rest comes from
the other member, with the position of each block's last change, so that the next older version can share it in turn.
30 snapshots of a file of 200 blocks take fewer than 100 new blocks, instead of 6,000.

## What makes it safe

- The versions are built outside the state, and replace the history in one step. A first design put them in one at a
  time. A history that became readable again, after a transient read error, would then have had each version twice.
- An unreadable history already keeps every block that it may refer to. During a rebuild it stays unreadable by a flag,
  so the shared blocks need no pin. A node of the later version that is reused meanwhile fails its checksum, and
  everything below it is fetched.
- The other member may have deleted a snapshot that a local view still reads. A missing version would read as an empty
  file, so the rebuild waits until every local snapshot and view is covered.
- An ordinary repair request falls back to the current version, because a checksum or a position decides. A rebuild has
  neither, so its requests are refused unless the snapshot exists.
- A response never starts a repair. Two members with the same damage would wait for each other.

## Cost

The blocks that only the lost history knew stay allocated until `check`, as those below a lost index node do. Freeing
them in a running server needs a pass over every index while writers wait, or a second bitmap; neither was built.
