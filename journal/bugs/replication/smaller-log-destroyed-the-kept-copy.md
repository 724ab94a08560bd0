# A standby with a smaller log destroyed its kept copy (65.7)

Found by the model tester "leads". It was killed after the last chunk of a snapshot, while it created its larger log. Neither version could
be exported.

**Cause.** The installer wrote a checkpoint of an incomplete copy before it created the log.

**Fix.** It extends the existing log, as the store's own growth does, and only the final checkpoint has the new size. Without space it keeps
the smaller log. A damaged log is created again, also without an intermediate checkpoint.

**Test.** `group/smaller_log_destroys_kept_copy`.
