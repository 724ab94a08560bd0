# A sharer with a second descriptor passed the fence

**Found by:** Two independent model testers (fault 1.19). A job that had inherited a `flock`, and had also opened that file,
overwrote the next holder's data.

**Cause:** One other description of the file was taken to explain all of the process's descriptors.

**Fix:** The mount counts the process's descriptions with `kcmp`. If it can have inherited the lost one, only those that it
opened itself, or that are newer than the loss, are subtracted.

**Tests:** The two cases of fault 1.19.

**Cost:** A process that inherited only another old description of that file can be fenced too.
