# Frames beyond a server's memory budgets wait on its disk

## Problem

A slow workstation holds a whole frame of up to 5 MiB in a server's memory for as long as its link needs. Without a limit, [such frames add up](bugs/partial-requests-have-no-memory-budget.md).
With [a limit that refuses](bugs/slow-readers-use-up-the-reply-budget.md), ten slow readers for each server deny large values to all fast ones. That design was wrong: it made a slow client's cost an outage for others.

## Rule

A workstation's frame for which the budget has no room goes to an unlinked file in the data directory, and moves between that file and the socket in pieces.

- The file has a checksum in memory. A frame that the disk has changed never ends, and its connection closes, so a bad disk neither changes a request nor makes the server look like a liar.
- The spool takes at most half of the space above the storage's reserves, and so none on a full disk.
- A request for which the spool has no file [stays in memory if it is fast](bugs/slow-uploads-deny-large-writes-without-a-spool.md).
- Only a request's own goroutine waits for the spool. A Prepare's reply may come from a shared goroutine, and is still refused.
- The files hold what the wire holds inside TLS: encrypted values and hashed record IDs. Nothing is synced, and nothing has a name after a restart.

## Options that were not built

| Option | Why not |
|---|---|
| Pause a connection whose request has no room | Six slow uploads would delay every fast one. |
| A reserve for fast connections | A server knows nothing of a new connection's speed, and an idle client's large read opens one. |
| Evict the slowest reader | The slow readers would evict each other, and none would finish. |
| Send a value from its segment | It needs no copy, but compaction and erasure would have to wait for slow readers. It does not help requests. |

## Result

Ten servers, on four shared cores at a load average of 100. 70 commands read different records of 4 MB over one link of 140 Mbit/s, while a command on a fast link read another eight times.
Then 12 wrote such records over that link, while the fast one wrote eight times. One run each:

| | Before | With the spool |
|---|---|---|
| Fast reads | 2 timed out after 10 s | All within 0.3 s |
| Slow reads | All correct, in 36 s | All correct, in 46 s |
| Slow writes | All succeeded, in 44 s | All succeeded, in 30 s |
| Most spooled files, on all servers together | | 110 replies, 61 requests |
| Largest server's peak of resident memory | 167 MiB | 171 MiB |

The slow reads probably take longer because no server refuses their second copies any more. Twelve uploads are too few to change the peak.

## Cost

One write and one read of the page cache for each spooled frame, and 512 more reserved file descriptors. No format has changed.

On a frozen file system, a connection whose request is being spooled reads nothing further, so its small reads wait too. By the code, that reader holds only the spool's two locks, which no other kind of request takes.
For that one client the server is then a paused one, which the quorums mask, and its Store could not have finished anyway. This has not been run.
