# A deferred truncating open passed the fence

**Found by:** An independent model tester of the core (fault 1.18). The open emptied the next holder's file.

**Cause:** It waited for the write-back of a mapping, and the library took it for a call from after the loss.

**Fix:** Each truncating or creating open checks the fence when it is sent, on the request loop.

**Tests:** `core/truncating_open_of_mapped_file_passes_fence`.

**Cost:** None.
