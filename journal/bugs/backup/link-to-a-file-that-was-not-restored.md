# A restore linked a name to a file that it had not restored

- **Faults:** 67.1 and 67.6, found by the model tester "operator".
- **Symptom:** A quota refused the rewrite of one of two links. The other name, since saved by a rename, was replaced by a link to the unrestored file. A shared symbolic link's second name kept its later target.
- **Cause:** `create_link` tested only that the first link had a node, and took any entry with a node for linked.
- **Fix:** An entry records that its node has the source's contents. A link is made only then, and is otherwise named as a problem. It counts as present only if the handles are equal.
- **Tests:** `operator/restore_links_name_to_unrestored_file`, `operator/restore_keeps_linked_symlink`.
