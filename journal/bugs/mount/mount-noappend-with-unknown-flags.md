# Writes with unknown flags

**Found by:** Earlier work, as the remainder of fault 3.10. `RWF_NOAPPEND` from another PID namespace appended, and large appends
on a moved mount interleaved.

**Cause:** Every offset past the smallest size since the open counted as a possible append. A moved mount cannot wait for the
end of a call, and so released other appends at once.

**Fix:** Only the sizes that the kernel may have had count, and each write removes those below its end. A moved mount holds
other appends back after a part of 256 pages, until its next append, the close, or the server's 5 s.

**No fix for the rest:** `fuse_write_flags` passes only the descriptor's flags and `O_SYNC`. At a size that the kernel may have, an
append and a positioned write are the same request, and an error would hit every plain append or locked `pwrite` of such callers.
A part of 256 small buffers likewise looks like a whole call.

**Tests:** `mount/moved-mount-interleaves-appends`, and `mount/noappend-of-untraceable-caller-is-ignored`, which is open with
`--former-end`.

**Cost:** On a moved mount, an untraceable append of exactly 1 MiB can delay other clients' appends for 5 s.
