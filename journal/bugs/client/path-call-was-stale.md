# A call by path gave `ESTALE` for a name that existed (61.17)

**Found by.** A model tester.

**Symptom.** `get_extended_attribute` failed when its file was replaced and the server restarted between its two requests.

**Cause.** The server retains a replaced file only in memory, and the call did not resolve its path again. A lead had the same
kind: an open by name that found its file open already continued by handle.

**Fix.** Every call that resolves a path and then uses the handle repeats both, up to eight times. That open starts over with its
name.

**Cost.** None.

**Tests.** `mount/path_call_is_stale_after_restart`. The open's case was seen 3 times in 24 million calls, and has no test.
