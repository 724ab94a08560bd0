# Early unlocks made a handoff lose its locks (60.9)

**Found by.** A model tester.

**Symptom.** With a limit of 4, 24 unlocks succeeded during an outage, and the next recall lost all 25 parts.

**Cause.** An unlock that reports success before it runs was not counted until it split its lock.

**Fix.** Each file counts those pending splits with its locks.

**Cost.** Such an unlock past twice the limit gives `ENOLCK`, as it does without an outage.

**Tests.** `core/early_unlocks_exceed_transfer_limit`.
