# `getcwd` failed after a `mkdir` of a moved directory

**Found by.** An independent model tester of the mount's fixes. No release had it.

**Symptom.** Another client moved a process's working directory. After `os.makedirs(new_path, exist_ok=True)` on
that process's mount, `getcwd` gave `ENOENT`.

**Cause.** [The fix for `ESTALE`](estale-after-a-directory-move.md) took a thread's second LOOKUP without a GETATTR
for the retry of a failed move, and gave the directory a new node ID. A `mkdir` that fails with `EEXIST` moves the
kernel's entry and sends no GETATTR.

**Fix.** The second LOOKUP must come from a system call with the same number and arguments.

Still open: a thread that repeats an identical call, or that the mount may not trace. A `chdir` to the new path
repairs the process.

**Tests.** `mount/getcwd-after-mkdir-of-moved-directory`; `--repeat` is open.

**Cost.** A read of `/proc` for each LOOKUP of a directory whose move is unconfirmed.
