# Packaging

## The service and the mount on the server's host

`rangefs serve --mount` starts a mount process that outlives the server, so that batch jobs keep
their locks across a restart. Under systemd that needs `KillMode=process`, the host's mount
namespace, `/dev/fuse`, and root or a setuid `fusermount3`, which rules out nearly all sandboxing for
a process that parses network input.

The package instead runs the server as an unprivileged, sandboxed user (`systemd-analyze security`:
3.2), and the host's mount is an ordinary fstab line with its own unit. The line uses
`x-systemd.after`, not `x-systemd.requires`: with `Requires=`, restarting the server would unmount,
and so release every batch job's locks. The ordering also makes a shutdown unmount first, so that the
next boot has no grace period for the host's own mount.

`ProtectSystem=strict` was dropped for `full`, because 2 TB of ledgers are rarely in `/var/lib`, and
a `data_dir` that fails with "read-only file system" is a poor first experience.

## Manual pages

The option lists are generated from `--help` at installation, because a written copy would be wrong
after the first new option. The prose is plain roff, which needs no converter.

## Trial on a clean system

The packages were built by an unprivileged user from a `file://` clone in a debootstrap minbase
tree, and installed in a second such tree booted with Debian's 6.1 kernel and systemd under QEMU.

| Step | Result |
|---|---|
| Install | The service is active; a user other than root is refused by `rangefs admin` with the reason |
| fstab line, `mount`, `mount -a` | Mounted once |
| `fcntl` lock through the mount, then `systemctl restart`, SIGKILL of the server, and reinstalling the package | Still held after each |
| Misspelled key | The journal names the file, line and key |
| The installed close, as root and as an ordinary user | No violation |
| Reboot | Mounted at boot with the data; no grace period |
| Purge | The data stays |

Found on the way: debhelper's CMake+Ninja driver runs `ninja test` even when no tests are configured.

## Naming a build, and use as a subproject

A revision fixed while configuring goes stale with the next commit, so a script runs in every build and
rewrites one small source file only if its text changes. That file is a library of its own; in `base` it
would relink every test after each commit. The package build copies the tree without its repository, so it
writes the revision into the file that `git archive` would have filled in.

As a subproject the build is 73 steps and about 3 minutes of CPU time, too much for the test suite. The test
therefore configures the manual's snippet and inspects the commands. A full build by hand then failed: a
C++ program does not inherit C++20 from the target. Exporting that feature would impose it on projects that
enable only C, so the manual names it instead.
