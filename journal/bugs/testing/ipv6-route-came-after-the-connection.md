# A test connected before its IPv6 address had a route

`LocalUserTest.ExternalAddressOfThisHostIsLocalAndOtherHostsAreNot` failed once, after 3.4 s, with "Bad expected access".

The first guess was a tentative address, but `nodad` prevents that, and `bind` succeeds at once. The kernel adds the address's local route later, from a work queue
that all network namespaces share, and every concurrent test creates and destroys one.

To confirm it, a script deleted that route, connected, and added it again after 0.01, 0.5, 1.5 or 2.5 s. Each connection failed with `EHOSTUNREACH` after 3.06 s,
when the neighbour solicitation timed out. The test now waits for the route.
