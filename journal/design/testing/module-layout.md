# Layers in the server and client cores

**Problem.** 22 of 33 modules of the server core formed one include cycle, and 14 of 32 in the client. Range
delegations would have touched most of them.

Most edges were operations that lived beside their helpers, and went away by moving the operations into the top
layer. Five calls really pointed upward:

| Call | Now |
|---|---|
| A store callback or timer runs woken compounds and releases revoked clients | `EventHandlers::run_deferred_work`, set by `NfsServer` |
| A file's timer checks recalls and waiters | `EventHandlers::check_file` |
| A callback's reply reaches the code that sent it | A function pointer in each `Callback` |
| The client's event loop advances a file | Virtual `CoreState::advance_file` |
| Any client request can lose its file | Virtual `CoreState::lose_file` |

Holders, delegations and the lock queue called each other because a conflict may revoke an expired holder, which
ends its delegation and wakes waiters. That policy became its own layer, `arbitration`, above all three.

Each directory is one CMake target. They share the namespace `rangefs`: a namespace for each would have changed
nearly every line, and the ODR check in CI catches the fault that it would prevent.
