# The cost of TLS in the close

**Problem.** Over TLS the handoff p99 was 81 to 127 ms instead of 7 to 10, and the machine was 4 cores busier.

## The cause

It was not handshakes, which precede the storm, nor more packets. TLS took about 1 core of the event loops, which had less
than that to spare, and 2 of the clients. Little of that is encryption. A record in OpenSSL 3.0 passes through the BIO layer, the
error queue, EVP, a provider and its parameter lookup by name, and each of them is cold.

Microseconds to encrypt or decrypt a record, half of them with 200 bytes and half with 4,300, on a busy Xeon:

| | In a loop | 3,000 sessions in one process | A process that sleeps 30 ms before each |
|---|---|---|---|
| OpenSSL 3.0 | 2.4 | 4.1 | 35 |
| Keeping its buffers | 2.3 | 4.4 | 33 |
| Read-ahead | 2.3 | 3.9 | 36 |
| AES-128 instead of AES-256 | 2.3 | 3.8 | 35 |
| Prefetching the session | 2.5 | 4.1 | 35 |
| GnuTLS 3.7, AES-128 | 1.6 | 3.4 | 18 |

I first rejected GnuTLS on the second column. Only the third has a desktop's cold page tables and code.

Debian's wolfSSL is built without AES instructions. Kernel TLS was not available to test.

## Changes

**Fewer buffers in the client.** A read passed through 64 KiB and 16 KiB on the stack, and a string. A thread's first read
faulted in seven pages. With this and the generator's [single heap](../client/client-message-cost.md), the clerks' page faults in a fifth
of the storm fell from 13,100 to 2,400.

**GnuTLS.** Cores in the storm of a tenth of the close; the two variants of a row ran at once:

| | Clients | Server |
|---|---|---|
| OpenSSL; GnuTLS | 0.99; 0.92 | 0.81; 0.78 |
| Again | 1.02; 0.96 | 0.85; 0.81 |
| No TLS; GnuTLS | 0.85; 0.97 | 0.70; 0.80 |

So TLS adds 36% less to the clients and 26% less to the server. Bulk transfers are unchanged, at 0.5 to 0.7 ms a MiB. The server's
side of a handshake fell from 4.5 ms to 0.8-1.4 ms with P-256 keys, and from 3.7-4.5 ms to 2.8-3.6 ms with RSA.

The price is a second library. OpenSSL still verifies the certificates, because the rules for revocation, key usage and
identities are documented in its terms, and a port would have risked them for no speed. The tests run each side against an
OpenSSL peer. Clients, servers and group members of 0.2.0 were also run against the new code.

## Result

Full closes of `4bb85fb` on 32 EPYC cores, with 256 KiB in each file, ending 3 s after the storm. That commit also shortens the
handoff without TLS.

| | Handoff p99 / the desktops' p99 in the storm, ms | Server cores | Machine cores |
|---|---|---|---|
| No TLS | 2.7 / 2.6, 2.1 / 2.2, 2.2 / 2.2 | 6.2 to 6.6 | 21.8 to 23.1 |
| TLS | 3.6 / 3.3, 2.9 / 2.9, 2.4 / 2.6, 4.5 / 3.4 | 7.3 to 7.6 | 24.1 to 25.0 |
| TLS, 1.6 cores stolen | 6.5 / 5.0 | 7.5 | 25.4 |
| TLS, under the profiler | 10.3 / 4.2 | 7.9 | 25.7 |

In that profile GnuTLS has 0.6 core in the loops and 0.9 in the clients.
