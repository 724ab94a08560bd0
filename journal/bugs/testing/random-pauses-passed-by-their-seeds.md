# The test of random pauses passed only by its seeds

Found when changes to the elections shifted the simulated group's random numbers: seed 6 of `RandomPausesOfAllMembersCauseNoRemovalAndNoHandover` removed a standby.

**Cause.** A message that finds its recipient paused is tried again after up to 200 ms, although a pause lasts at most 80 ms. Those delays can apparently add up
to the standby timeout, after which a removal is correct. Of seeds 1 to 150, 12 failed with the code of 0.5.0, and 10 with the new code.

**Fix.** The test retries after up to 50 ms, with which none of those seeds fails in either version. It runs 20 seeds instead of 6.
