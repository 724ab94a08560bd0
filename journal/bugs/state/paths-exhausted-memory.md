# Building every path exhausted the memory

**Found by** an independent model tester of the wire protocol: one `chmod` of a file with 30,000 links, 600
directories deep, aborted the server. Earlier work found that `check` ran out of memory on a deep tree.

**Cause.** `Store::list_paths` built all paths of a file, although most callers use the first. `check` kept the
whole path of every file.

**Fix.** `Store::visit_paths` builds one path at a time, and `list_paths` has a count limit. An audit event keeps
4,096 bytes of a path. `check` keeps a parent and a name for each file.

**Tests.** `wire/path_list_memory`, `wire/deep_tree_check_memory`.

**Cost.** The audit log omits the middle of a longer path.
