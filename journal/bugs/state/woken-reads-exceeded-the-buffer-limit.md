# Reads that had waited for a reclaim took gigabytes (70.5)

**Found by.** A model tester of the core's limits.

**Symptom.** 1,920 READs of 1 MiB waited for one late reclaim. The server then grew by 2.4 GiB, with limits of 512 + 512 MiB.

**Cause.** There were two. Replies were charged to `max_buffered_mib` only at the connection's next input or timer. And a batch of woken
compounds kept each, with its reply buffer, until the end of the batch.

**Fix.** Output is charged when it is queued. An operation with a large reply gets NFS4ERR_DELAY above three quarters of the limit, or
above half of it if its connection has 256 KiB unsent. A compound frees its reply once that is queued. The server grew by 109 MiB.

**Failed attempts.** The charge alone left 2,379 MiB. Assigning an empty writer to the reply left 2,429 MiB, because a string keeps its
capacity. Reserving before a READ parks was rejected, because a compound can park at a LOCK or an OPEN and read afterwards.

**Cost.** Over 384 MiB of replies to slow readers delay other clients' large reads. Before, connections were closed at 512 MiB.

**Tests.** `core/woken_reads_exceed_buffer_limit`, `SessionTest.AWokenReadNeedsRoomForItsReply`, `TransportTest.ChargesAReplyAtOnce`.
