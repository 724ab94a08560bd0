# Event loop: epoll or io_uring

## Problem

The recalled desktops of the close offer 600,000 lock messages a second. A plain epoll echo server
was known to reach about 665,000 round trips/s on 8 cores, so the plan assumed that system calls
were the limit and that io_uring would remove it.

All figures are from virtual machines with AMD EPYC cores, on loopback.

## The roofline

`rangefs-roofline` (last in commit `7404ba6`): 160-byte messages, server on 8 cores, 460 connections, clients that are always
awake (16 threads).

| Server | Round trips/s | Server CPU each |
|---|---|---|
| Bare epoll: one `recv` and one `send` per event (one run) | 699,000 | 11.5 us |
| The production transport (one run, right after) | 656,000 | 12.2 us |
| The same, with 8 messages per write (one run) | 4,880,000 | 1.6 us |

The profile contradicted the assumption. Entering and leaving the kernel is about 2% of the time,
and user code under 5%. `send` is 76%, because on loopback the sender also runs the receiver's TCP
input path and wakes the receiver. The wake-up alone is 21%: an inter-processor interrupt leaves
the virtual machine. With one process per client, nearly every reply wakes a sleeping process, the
wake-up grows to 38%, and a message costs 20 to 26 us, of which `NfsServer::handle_record` is 10%.

So the cost is per write, not per system call or per request.

## Options

The io_uring loop (commit `0d48ee3`) has multishot receives, a ring of provided buffers, sends
submitted in batches of 32, `SINGLE_ISSUER` and `DEFER_TASKRUN`. It passed the same tests. The two
ran alternately; every run is listed, in thousands per second.

| Workload, 8 server cores | epoll | io_uring |
|---|---|---|
| Echo, 460 connections, 8 client threads (other load during the first two pairs) | 401, 706, 829 | 625, 875, 864 |
| Echo, 460 connections, 16 client threads | 740, 737, 726 | 676, 654, 656 |
| Echo, 3,500 connections, 16 client threads | 585, 608, 553 | 550, 557, 545 |
| Lock pairs, 460 library processes | 144, 160, 154 | 150, 170, 164 |
| Server memory in that run | 12 MiB | 42 MiB |

In the close at a fifth of its size, on six machines, the p99 handoff wait was 0.8 to 1.8 s with
epoll and 0.9 to 1.7 s with io_uring.

## Decision

epoll. io_uring gains 4 to 7% on lock pairs and loses up to 11% on echo, and it does not move the
main figure. Against that, it needs Linux 6.1, default container profiles forbid it, and so it would
have to ship beside an epoll loop. Multishot receives also keep delivering after a connection is
paused, which weakens the memory bound.

## Tried without gain

| Change | Result |
|---|---|
| `TCP_CONGESTION` reno or cubic instead of the host's BBR | 748, 763, 797 and 700, 738, 762 against 731, 739, 761 thousand echoes/s: within the noise |
| Polling for 50 us before sleeping | No change in the close; a saturated loop never sleeps |

## What the design does about the cost of a write

- Any loop may write to any connection, under a per-connection write token. A recall or a granted
  waiter therefore costs no wake-up of a second server thread.
- Replies that are ready together leave in one write.
- Store threads do not write. They pass the token to the owning loop, and wake it only if it sleeps,
  so that a group commit does not serialize hundreds of writes on one thread.
- Under overload the loop chooses which write goes first: see [write-priority.md](../storage/write-priority.md).

## The cost of TLS

`rangefs-roofline --tls`, alternately with cleartext, on a machine that had other load. Server CPU
per round trip, three runs each:

| Message | Cleartext | TLS 1.3 |
|---|---|---|
| 160 bytes, 460 connections, 4 cores | 7.7, 12.4, 11.2 us | 16.4, 16.3, 12.2 us |
| 1 MiB, 16 connections, 2 cores | 1.44, 1.12, 1.15 ms | 2.02, 1.95, 1.90 ms |

OpenSSL reads and writes the caller's buffers through a custom BIO, so a batch of replies is
encrypted once and still leaves in one write.
