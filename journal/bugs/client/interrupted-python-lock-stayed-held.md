# In Python, an interrupted `lock` left its lock held (61.12)

**Found by.** A model tester.

**Symptom.** About 130 of 2,000 signals left the record locked, with no `Lock` for it.

**Cause.** A handler could raise after the grant, outside the `try` that undid it. `release` had a like window after it took the
owner.

**Fix.** The `Lock` exists before the call, and the outermost function returns it inside its `try`. `release` puts the owner back.
`open_and_lock` closes its file.

**Cost.** None. A signal between the return of `lock` and the start of a `with` block still leaves the lock until the close, as
Python has no way to mask it.

**Tests.** `library/interrupted_lock_stays_held`.
