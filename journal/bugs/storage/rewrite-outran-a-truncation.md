# A rewrite outran the truncation that made its space (46.13)

**Symptom.** With 6 MiB available, a file of 110 MiB was truncated and rewritten with 58 MiB. In 5 of 6 rounds a write got `ENOSPC` after 6 MiB. A retry 5 ms later succeeded.

**Cause.** A large truncation leaves its blocks to the eraser. The truncation and the writes that used up the space were applied in one batch, so the eraser had no head start.

**Fix.** While erasures are queued, a write that would be refused for growth waits in the write queue instead. Overwrites and standbys are unaffected.

| Other option | Why not |
|---|---|
| Free the blocks on the apply thread when space is low | A file of 1 TB has 1.5 million index nodes, and every write would wait for them. |
| Wait for unapplied truncations too | A program that truncates in a loop would keep a full disk's writers from ever getting `ENOSPC`. So a store that was already full refuses until the truncation is applied. |

**Tests.** `FaultTest.GrowthOnAFullDiskWaitsForTheBlocksOfATruncatedFile`, `store/rewrite_outruns_truncation`.

## A program that keeps taking every free block (a limit)

Another program wrote until `ENOSPC` every millisecond, and 160 MiB were deleted from the store. Checkpoints succeeded and the pool became empty, with a restart and without one, but
the other program took every block that the pool returned. Writes succeeded again once its file was removed.

The store cannot keep those blocks and accept writes: a write must be checkpointed, and checkpoint records are files that need the file system's space. A file system cannot move
blocks from one file to another without freeing them, and whoever asks first gets them. Each refusal is an `ENOSPC` before any change.
