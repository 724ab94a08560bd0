# A relative `unix:` path started at the working directory (9.15)

**Found by** an independent model tester, as a lead. The documentation says that relative paths start at the settings file.

**Cause.** `listen` is a list of strings, and only settings of a path type were resolved.

**Fix.** The loader resolves `unix:` entries of the file's `listen`. A rule's `network` matches the resolved path, and the literal
one, which `--listen` can have.

**Test.** `wire/relative_unix_socket_path`.

**Cost.** Such a socket moves, if the server ran in another directory.
