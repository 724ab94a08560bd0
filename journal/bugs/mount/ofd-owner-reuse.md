# The reuse of an OFD lock's owner ID did not reproduce

**Found by:** Reading. The ID comes from the address of the kernel's `struct file`, and a readahead in flight delays the RELEASE of a
closed description.

**What ran:** A proxy withheld a readahead while a process, bound to one CPU, closed a locked description, opened the file again and took
an overlapping OFD lock. In 200 of 200 rounds the open waited for the readahead, and another mount was refused the range afterwards.

`fuse_open` drops the file's pages, and so waits for that I/O. If an ID is reused all the same, `LockOwnerTable` keeps the ranges
that were locked through another description.
