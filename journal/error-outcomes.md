# One outcome for each error

## Problem

The client wrapped `context.Cause` in its errors. An `errgroup` cancels its context with the first failed call's error, so the other calls'
errors matched that call's outcome too. With nine correct servers, a `Get` of an existing record matched `ErrNotFound`. An `Update` that had
proposed matched `ErrConflict` or `ErrUnavailable`, and the documented retry applied it twice.

The client's own decisions read the same errors: whether a value was proposed, whether to start again after a conflict, whether to repeat a refused step,
and whether a call had expired. So correcting the error only where it leaves the public API would not have been enough.

## Options

| Option | Result |
|---|---|
| Give each public method's error exactly one outcome, on return | Not built. It is too late for the decisions above. |
| Wrap the cause, and hide the outcomes in it | Not built. The cause's text may name a key, which no error of the client may do, and a sibling's `DeadlineExceeded` would still count as an expiry in overload control. |
| **Use `ctx.Err()`, and mask the caller's other errors where they enter** | `internal/sentinel` has the rule. The linter forbids `context.Cause` in the client's packages. A canceled call now always matches `context.Canceled`, and no longer its cause. |

For the error of `Update`'s function, hiding every outcome would break the natural `if !exists { return nil, ErrNotFound }`, and a function that reports
its own failed precondition as `ErrConflict`. Hiding none lets another record's `ErrNotFound` read as "no allergies". So an outcome stays if it is true of the call.
The function runs only while no earlier result can take effect, so "the write had no effect" is always true. An error that needs no mask is returned as it is.

## Cases examined

| Entry | Finding |
|---|---|
| A cause, before a call, during it and during a backoff | Faulty. Fixed for all six operations, `CheckHealth` and `WaitUntilConnected`. |
| A cause, while the call waits for the map's confirmation | Faulty, fixed |
| A `Dialer`'s or its connection's error, in a read or write | Sound: the engine keeps only each server's text. |
| The same, while the map is unconfirmed, and in `CheckHealth` and `WaitUntilConnected` | Faulty: a proxy that looks up its address in maskstore could make `Get` match `ErrNotFound`. Fixed in `waitForReply`, which all of them use. |
| A socket's error; the error of `ListenPacket` | A socket's takes the same two paths. That of `ListenPacket` is only logged. |
| `Update`'s function | Faulty for `ErrNotFound`, `ErrOutcomeUnknown`, `ErrInvalidKey` and `ErrUndecryptable`. Its `ErrConflict` never caused a retry. |
| Reads that share their requests | Sound: a cancellation fails only its own operation. |
| The gateway | Sound: it runs each operation under a context of its own. |
| Import, export and restore, whose workers share a context | Their retries and exit codes test the same errors, so the fix covers them. |

The four tests in `errors_test.go` fail without the fix.
