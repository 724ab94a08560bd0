# The library's default modes ignored the umask (13.6)

**Symptom.** Under umask 077, a new file had mode 0644 and a new directory 0755.

**Options.**

| Question | Choice |
|---|---|
| How to read the umask | `/proc/thread-self/status`, at each creation with a default mode. Two `umask` calls change it for other threads, and `unshare(CLONE_FS)` in a helper thread is refused in many containers. A value read at `connect` would miss later changes. |
| If that file cannot be read | The call fails, and its message asks for an explicit mode. A guess is either too open or unusable by the group. |
| Whether explicit modes are masked too, as by `open(2)` | No. 0.4.0 documents them as exact, the mount passes modes that the kernel has masked, and a restore needs them exact. C had no default, so it gains `RANGEFS_DEFAULT_MODE`. |
| 0644 or 0666 before the mask | 0666, so that umask 002 gives the group write access as it does in other programs. |

**Tests.** `OnlyDefaultModesFollowTheCurrentUmask`, and the case of 13.6, which fails on 0.4.0.
