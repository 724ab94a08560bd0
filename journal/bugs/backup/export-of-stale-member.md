# The export of a stale member exited with 0 (44.2)

- **Symptom:** found by reading. The export of a stopped standby lacked an acknowledged file and exited with 0, while its `backup` exits with 1.
- **Cause:** the export printed the staleness as a note, which a script does not see.
- **Fix:** it is a problem. A stopped member cannot know what it has missed, so this applies to every member. The tree is still written.
- **Tests:** `operator/stale_member_export_succeeds`. Two cases that export a member required status 0, and now require this as the only problem.
