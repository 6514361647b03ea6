# Daemons and their environment

## Problem

Each daemon wrote its log to standard error from whichever goroutine had something to say. A log reader that stopped reading filled the pipe, which stopped the agent's
activations and hung the gateway. A reader that exited killed all three daemons with SIGPIPE, and a closed terminal did so with SIGHUP.

## Options

| Option | Result |
|---|---|
| Make standard error non-blocking | The flag belongs to the open file, which the shell and other processes share. It also tears lines. |
| An unbounded queue | Turns a blocked reader into a memory leak. |
| **A queue of 1 MiB that drops and counts** | Diagnostics can be lost; service is not. The exit waits for it for 1 s, and the final error goes through it too. |

The audit log is not diagnostic, so it [refuses operations](audit-log.md) instead.

## Cases

`TestDaemonsSurviveTheirEnvironment` runs each daemon with a full pipe, a closed pipe, `/dev/full` and a controlling terminal that is closed. It also removes the working directory and
sends SIGHUP, SIGPIPE, SIGUSR1, SIGUSR2 and SIGTTOU. The working directory needed no change, because the loaders make every path absolute.
Found by reading: net/http's own messages bypassed the daemon's logger, and eight scrapers that stopped reading could hold all slots of `/metrics`.

`dev` still ends with its terminal, so that it leaves no cluster behind. The Go runtime writes a panic directly, so a full pipe can delay a crash.

On Windows, a rename fails while another process has either file open. `atomicfile` retries for 2 s, as the go command does. Only the retry loop is tested; nothing was run on Windows.
