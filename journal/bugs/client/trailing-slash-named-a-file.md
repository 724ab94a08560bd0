# A path with a trailing slash named a regular file

**Found by** model testers (90.1, 90.2).

**Symptom.** The library's `rename("b", "keep/")`, `open("keep/", "w+")` and `remove("keep/")`, and `restore --to /keep/`, created, replaced, truncated or
removed a regular file `keep`. A caller who meant a directory lost that file.

**Cause.** Each path parser skipped empty names and `.`, also the last one.

**Fix.** `requires_directory` is the one rule, for the library, `restore --path` and `--to`, and the paths of `admin`. `import --into` and `export --from`
already required a directory, and `backup FILE/` already failed. An open gets the final name `.`, which the server refuses after it has checked the type.
A separate lookup would have escaped the open's timeout and cancellation. `restore` refuses instead of restoring into the directory, as it does without the slash.

**Cost.** One more lookup for a removal or a rename with such a path. RENAME has no type check, so a source directory that is replaced by a file between that
lookup and the rename is still renamed.

**Tests.** `operator/trailing_slash_names_file_in_library`, `operator/trailing_slash_names_file_in_commands`.
