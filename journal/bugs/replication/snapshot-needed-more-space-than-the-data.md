# A snapshot needed more space than the data

Found by an independent model tester of replica groups. One file grew and a newer one shrank while a member
was down. Its snapshot filled the disk, and repeated without end.

**Cause.** Changes are copied in the order of file IDs.

**Fix.** After the first lack of space, the member releases its reserve and asks for a full copy, which
discards its files first. Reordering would not cover one file that both loses and gains blocks.

**Tests.** `group/snapshot_needs_more_space_than_data`

**Cost.** One full copy in that case.
