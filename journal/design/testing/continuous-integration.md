# The schedule of CI

## Problem

CI ran its stages in series for about 30 minutes, beside a linter, and left out the 31 slow fault cases. Its rare failures had three kinds of cause: a
test's sync waited behind other tests' writes, a time limit met a saturated core, or a test had a race of its own.

## Where the time goes

CPU seconds on 32 Xeon cores that other builds also used, so they are high:

| Work | CPU seconds |
|---|---|
| Release build with tests | 3,300 |
| AddressSanitizer and ThreadSanitizer builds | 7,900 and 3,300 |
| The linter, with its build for the one definition rule | 9,100 |
| Packages; fuzzers | 3,100; 1,500 |
| Fault cases; suites on real time | 2,000; 1,300 |
| Those suites with AddressSanitizer and ThreadSanitizer | 3,200 and 5,200 |
| Simulations, in all three builds | 1,700 |

The sum, without the previous release's build, is about 42,000 s, or 22 minutes of 32 cores. So no schedule reaches 15 minutes from a cold clone: compilers and the linter take two thirds.

## Options

| Option | Result |
|---|---|
| A precompiled header with the standard library, Abseil, fmt, spdlog and GoogleMock | Five files took 7 to 28% less time, for a header of 183 MB in each build. Instantiation and code generation dominate, not parsing. Not used. |
| Unity builds for the sanitizers only | Not tried. A clash of two file-local names would then fail only in CI. |
| Build only the previous release, and test older data with fixtures | Two builds fewer. Used. |
| Compilers at idle priority on all cores | Packs best, but their writes and memory traffic still reach the tests. Not used. |
| Separate cores for compilers and for tests on real time | Used at first. 24 tests then shared 12 cores, and the compilers' writes and memory traffic still reached them. Two of three cold runs failed, with three races. |
| **The tests on real time in a phase of their own, with a core for each** | Used. Only the linter and the packages run at idle priority. |
| **Namespaces and a tmpfs for each test** | Used. The fault cases, slow ones included, take 340 s beside the other suites. |

A mount namespace for each test is also needed for correctness. A fault case's namespace copies every mount that exists at its start, so it would keep
a concurrent test's FUSE mount alive, and that test's successor fenced.

With a phase of their own on 32 EPYC cores, the fault cases took 530 s, and the other suites 748 s with the kernel client, 571 s with AddressSanitizer and 620 s with ThreadSanitizer.
That phase leaves cores idle, so a cold run is longer than before. Reliability was worth more.

An idle machine has races of its own. `WritesContinueWhileAStandbyIsPaused` expects the standby to log its pause, and failed in the second run of this schedule.
Its writes had probably ended within the 200 ms below which no pause is logged. It now keeps the standby paused for 400 ms after them.

## Wrong guesses

- We expected precompiled headers to halve the builds.
- At idle priority on an overloaded host, the linter took 39 minutes. Anything with a timeout must not run there.
- The replication suite counted as a suite on real time, but three of its tests are simulations that take up to 6 minutes with ThreadSanitizer.
- A bare `wait` ignores a job that dies, so CI could have passed with stages skipped.

The first run, at a load of over 100, found one race in a kernel test, a [race in the store](../../bugs/storage/discarded-tail-counted-as-used.md),
and two types named `Mutation`.
