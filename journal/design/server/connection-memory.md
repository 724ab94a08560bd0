# Bounding the memory of connections

## Problem

A record may have 1 MiB, and one 32 KiB read can hold 200 READ requests of 1 MiB each. With 3,500
connections, fixed buffers would take gigabytes, and a client that stops reading could make the
server buffer without limit. The budget for the whole server is 256 MiB.

## Options

- **Buffers per connection, sized for the largest record.** Rejected by arithmetic: 7 GiB.
- **Permits for large records.** A connection would wait for one of 64 buffers. Rejected before it
  was built: lease renewals queue behind a write that waits for a permit, so stalled peers could
  cost a healthy client its locks. It also does nothing for replies, whose size is unknown until
  the request has run.
- **Shared read buffer, back-pressure, and shedding** (chosen). Closing a connection is safe in
  NFSv4.1, because the session and its reply cache outlive it.

## Design

Each loop has one read buffer, and complete records are executed in place. A connection holds only
an incomplete record and unsent output; when idle, at most 2 KiB of buffers. The output size is
checked after every record, not after every read, which is what stops the 200 READs. Connections
that hold over 16 KiB are charged to one budget, so small requests never touch a shared counter.

## Results

The server's peak resident memory was 11 to 12 MiB with 460 busy connections, and 137 to 192 MiB in
the full close (3,500 connections, 40,000 files, 150,000 locks; 18 runs).
