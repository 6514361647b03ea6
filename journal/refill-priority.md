# What a server that keeps losing its disk may cost

## Problem

A liar can pretend again and again to have lost its disk, and no rule can tell it from a correct server that really has. Release 0.4.0 slowed a server's fourth refill within an hour to 1,000 records a second.
That also slowed correct servers while the agent had nothing else to do. The 30-minute soak wipes each server about four times, and failed because two of them were not active after three minutes.

## Options

| Option | A correct server's fourth refill | A first refill beside b liars past their budget | Result |
|---|---|---|---|
| Always pace, as in 0.4.0 | 1,000 records/s | Nearly full speed | Fails the soak |
| Delete the budget, and keep only the equal shares of concurrency | Full speed | 1/(b+1) of an agent that is short of CPU, for ever (computed) | Rejected: weaker than 0.4.0 |
| Pace while any other catch-up runs | 1,000 records/s beside a liar that stalls its own first catch-up | Nearly full speed | Rejected on paper |
| Pace one copy for each copy that another server gets with priority | Full speed, unless others really use the agent | Nearly full speed | Chosen |

The chosen rule counts work instead of time, so it needs no timer. At most 256 copies carry over, which is one target's concurrency, so the pacing ends 0.26 s after the other refill.

## Measurement

`scenarios/repeated-wipes.toml` wipes one of nine servers every 25 s, with 60,000 records and 1,000 operations/s. All processes shared four cores. One run each:

| | Time until active |
|---|---|
| 0.4.0 | A median of 12.7 s. The fourth refill had not ended at the fifth wipe, and the fifth took 60.8 s. |
| With priorities | A median of 12.1 s, and at most 12.9 s |

`TestRepeatedRefillsYieldToAnotherServer` checks the bound on a liar, and `TestIdleAgentPacesNoRefill` the other half.

## The soak

The unchanged `scenarios/soak-conditional.toml` first ran on b086a7b with ballots as the default, and **failed**. It had ten cores of a busy machine, and used nine of them on average.

| Check | Result |
|---|---|
| History | 15,394,433 operations, no violation |
| Wiped servers | All 34 became active, in a median of 14.0 s and at most 21.7 s |
| Failed operations | 902 writes and no read. The samples are timeouts on the hottest record. |

So the throttled refills are gone. The cause of the failed writes is not established. The cores were nearly saturated, and that commit still decoded a whole request table for each ticket, which 80cf246 fixed.
But the writers of a hot record now also take turns, which limits their rate.

The second run, on fd11d57, had that fix and 16 cores of its own, of which it used 12. It **passed**. The run does not tell which of the two differences ended the failures.

| Check | Result |
|---|---|
| History | 15,445,907 operations, no violation |
| Wiped servers | All 40 became active, in a median of 5.1 s and at most 8.0 s |
| Failed operations | None |
| Read p99 | 204 ms, and 529 ms on the hottest record |
