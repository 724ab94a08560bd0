# Fixtures instead of builds of old releases

CI built three old releases so that about 20 cases could create old stores. `tests/upgrade/create_fixtures.py` now runs each
release once, and the archives are committed: 293 KiB with xz, although they include 350 MiB of constant file data.

- A case that restarted the old release to show that a directory was still usable now compares the directory's files.
- The clients of a fixture are gone, so a raw client takes their stored owner and verifier.
- A fixture is always older than the test, by the wall clock. That failed the case of 6.26: `restore` ordered a backup of 0.1.0 among
  others by the last change time in it. That format has no position, so such a backup is now refused beside any other.
