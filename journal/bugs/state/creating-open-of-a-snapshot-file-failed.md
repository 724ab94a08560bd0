# `flock -s` of a snapshot's file gave EROFS on the kernel client (63.15)

**Found** by the model tester "reports". `flock` opens with `O_RDONLY | O_CREAT`, and the server refused every creating OPEN below `.snapshot`.

**Fix.** A read-only UNCHECKED4 OPEN without a size opens an existing file. A missing one still gives EROFS.

**Test.** `wire/creating_open_of_snapshot_file_fails`.
