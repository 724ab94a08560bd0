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
