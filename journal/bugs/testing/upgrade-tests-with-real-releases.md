# The upgrade tests used the current program as the previous one (10.2)

**Found by.** Earlier work on the project.

**Symptom.** No test in CI could notice an incompatibility with a released version.

**Fix.** `scripts/build-releases` builds 0.1.0, 0.2.0 and 0.3.0 from the Git history, and the fault stage upgrades a
group from each.

**Tests.** `faults.upgrade.*`.

**Cost.** Three more builds in CI, which needs the whole Git history.
