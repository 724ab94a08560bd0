# A waiting truncating open stalled the unlocks of all files (61.10)

**Found by.** A model tester.

**Symptom.** In Python, a release waited 89.6 s for another thread's `open(path, "w+")`.

**Cause.** Python's open is asynchronous, so any lock might guard it. Also, the truncation is a later step of the open, and so
counted as asynchronous in a blocking C++ call too.

**Fix.** Python passes `RANGEFS_OPEN_CALLER_WAITS`. An open remembers that its caller is blocked, for its later steps and across
referrals.

**Tried first.** The flag alone. The script still failed, which showed the second cause.

**Cost.** A new flag in the C API.

**Tests.** `library/python_truncating_open_stalls_unlocks`.
