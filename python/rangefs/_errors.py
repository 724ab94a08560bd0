"""Exceptions. Other failures raise the built-in subclass of OSError, such as FileNotFoundError."""


class Error(OSError):
    """Base class of the failures that are particular to rangefs."""


class LockConflictError(Error, BlockingIOError):
    """Another owner holds a conflicting lock, and the timeout was 0."""


class GracePeriodError(Error, BlockingIOError):
    """The server restarted and the file waits for a client to reclaim its locks. Retry later."""


class WaitTimeoutError(Error, TimeoutError):
    """The timeout elapsed. Unless this is an UnknownOutcomeError, the call had no effect."""


class UnknownOutcomeError(WaitTimeoutError):
    """The timeout elapsed, and the call may have created or truncated its file.

    Its lock, if any, may stay at the server until the client reaches that again.
    """


class DeadlockError(Error):
    """The lock would never be granted: its holders wait for this process. Release and retry."""


class LockLostError(Error):
    """The server revoked the file's locks. Close the file, open it again and redo the work."""


class BadFileError(Error):
    """The file is closed, or its mode does not permit the call."""


class ClientClosedError(Error):
    """The client is closed, has run out of memory, or was inherited through fork."""


class ConnectionFailedError(Error, ConnectionError):
    """No server answered at any of the addresses."""
