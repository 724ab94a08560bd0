# A restarted standby was shown in sync before it could vote

Found by a rare failure of `group/primary_is_lost_just_after_catch_up --load` in CI. All three members restarted, `admin group` showed
them in sync, the primary stopped, and nobody took over. An operator who restarts one member after another relies on the same report.

**Cause.** A restarted member counts in an election only once its log has reached the tail in a heartbeat of the current primary. The
primary's first heartbeat can precede its epoch record, so that took up to one more heartbeat interval, 25 ms by default. The report
looked only at the lag of the log stream, and under `commit = "all"` only at the set of voters.

**Wrong guess.** A loaded host had made the test's 15 s too short. With a lease of 3 s, which stretches the interval to 190 ms, three of six runs
failed without any load, under both commit rules.

**Fix.** `in_sync`, its metric, `health` and the service's readiness require the member's own report that its disk is verified. The election is unchanged.

**Tests.** `group/in_sync_before_it_may_vote`: 12 of 12 runs pass.
