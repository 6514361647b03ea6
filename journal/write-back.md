# Write-back and Commit

## Problem

A read may find a version on too few servers. If it returns that version, a later read may miss it and
return an older one.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Never write back | None | Not linearizable. In the protocol model that preceded the implementation, even q-1 acknowledgements gave 450 stale reads in 120,000. |
| Always write back | Two rounds and 7 requests more for every read | Correct, but doubles the latency of the main job. |
| Skip it when q servers hold the version | 7 replies for every read | Correct, but waits for the seventh server. |
| **Also skip it when b+1 report a committed version at or above it** | One one-way Commit per server and write | Chosen. A quiet record is read with 5 replies. |

With a 10:1 mix, Commit adds 9 one-way messages per 11 operations and saves 20 exchanges. Under Zipf 0.99 at
33,000 operations/s, a read takes 1.03 to 1.09 rounds on average.

## One implementation

A write's Store phase and a read's write-back are the same function, `stabilize`. It also holds the
acknowledgement window: a server may lose its disk after it acknowledged, so only requests sent within the
last 2 s count.

We considered a timestamp for each member and candidate. One window per operation is simpler: when it expires,
every candidate's recent holders are cleared. That can discard an acknowledgement that is younger than 2 s,
and so cost one needless Fetch, but only in an operation that has already taken 2 s. Expired acknowledgements
are renewed by a Fetch without a value. Resending the Store would never finish for a value that takes longer
than the window to transfer.

## Who commits

Every read that sees q holders sends Commit to those that have not committed, which finishes a crashed writer's write.
Under contention that repeats what the writer is about to do, so we tried omitting it in all but one of a busy client's
128 reads. It [gained nothing](client-batching.md), and it left the writes that anti-entropy completed pending. It was removed.
