# The full close at the limits

**Question.** Does the full close with TLS keep every lock and update, and recover by itself, through a power loss, over a saturated link and on a
nearly full disk, on one server and on a group? One machine cannot tell: its loopback has no limit, and a killed server keeps the page cache.
