# A timeout did not say whether the call had an effect (1.12)

**Problem.** A client cannot tell a lost request from a lost reply, so the effect of a call that timed out has no fix. But
the library reported the same error whether or not the server had confirmed the undo, which is the usual case.

**Options.**

| Option | Result |
|---|---|
| A new error code and C status | A program that retries on `kTimedOut` or `RANGEFS_TIMED_OUT` would treat it as fatal, also one that is linked with the earlier shared library. |
| A flag beside the code, and a subclass in Python | Chosen: `Error::is_outcome_unknown`, `rangefs_is_outcome_unknown` and `UnknownOutcomeError`. |

**Fix.** The flag is set if a creation or truncation is unanswered, the file was created, or a lock may be granted and not
yet undone. It errs toward true only while the server is silent: an open's lock step counts even if its request is still
queued.

**Tests.** `UnknownOutcomeTest`, and the case of 1.12, which now requires the distinct error for each effect and fails on 0.4.0.
