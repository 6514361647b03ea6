# Tests that depended on the machine's speed

`.ci/run` passed on 32 cores, but failed in four tests on 2 cores that other work shared (load average about 100).
The transport's tests had further failures with the race detector on one shared core. This entry gives each cause.

## One fault in the product

`TestServersRecoverUnderLoad` had reads with a timeout of one minute fail after 1 s with "client is overloaded", at 75 operations/s for each client.
While requests queue, a client offers only 128 of its 512 slots, to save CPU time, and it refused whatever then waited for 1 s.
That this caused the one failure is an inference from the rate; `TestWithheldSlotsCauseNoRefusal` reproduces the mechanism.

| Option | Result |
|---|---|
| Offer all slots again | Not tried. It gives up the saved CPU time. |
| Give a withheld slot to a job that has waited 0.5 s | Not tried. It needs a timer, because the queue advances only when a slot is released. |
| Refuse only if the queue exceeds the withheld slots | Chosen. A real overload has a far longer queue, and is shed as before. |

## Changed fault tests

| Test | Cause | Change | Commit |
|---|---|---|---|
| `TestConstantEviction` | All 114 "wrong values" were empty refusals for overload. | The test's peer reports no queueing delay, so no refusal needs to be allowed. | 4695855 |
| `TestConcurrentSendersGetTheirOwnReplies` | **Not reproduced.** It may have seen the same refusals. | It has the same peer, and prints the status. | 4695855 |
| `TestOutstandingRequestsAreBounded` | The dial timed out during queueing, which 3677764 had fixed. | The queued requests' timeout is 1 h instead of 30 s. | 4695855 |
| `TestOneFlushSharesDatagramsAndSaturationMovesToTLS` | A slow probe lowered the route's limit from 32 to 2. | It clears that state, and disables pings and checks. | 4695855 |
| `TestForgedRejectionsCauseFewHandshakes` | It also counted the handshakes of checks for silence. | It disables those, and keeps its bound. It also lets the connection close twice: before, it passed without `rejectionInterval`, and now it fails 3 of 3 times. | 4695855 |
| `TestListenerDelaysTheQueriesOfADominantRecord` | It needed 333 Queries/s, one after another. | It sends 64 in a flush. | 4695855 |
| `TestByzantineServers` | Clients' accusations reached `status` before the agent had evidence. | It waits for the same metric. | 4695855 |
| `TestKillOfAllServersLosesNoWrite` | A crashing writer's time ended inside `Open`, and that error canceled the whole schedule. | The harness opens that client without the deadline. | db49126 |
| `TestServiceReturnsWithoutAnOperator` | The second kill hit servers whose first recovery was still being awaited. | The harness postpones such a kill. Every recovery is still required, but no longer before the next kill is due; `active_within` sets a limit. Waiting across the kill instead would have passed a server that needs two restarts. | db49126 |

`TestServiceReturnsAfterCongestion` is unchanged. The one failure of which a log exists had 7,392 retransmissions, and predates 9f99896.
It now passed 9 of 9 runs under load, with 646 to 801. The last failed operation arrived at most 1.4 s after the fault, against a limit of 6 s.
That limit is still a real time, which a slow enough machine can miss.

## Fuzzing

`FuzzReassembler` stalled because the fuzzer minimizes each new input, with a number of executions that is quadratic in its length, and
two seeds had 1,020 bytes. Its inputs are now run-length encoded in at most 48 bytes. Its oversized seed had also never
reached the size limit, because the reassembler discarded it first. Removing either of the reassembler's two bounds now fails a seed.

| Target, for 2 minutes with 2 workers on a loaded machine | Executions | Failures |
|---|---|---|
| `FuzzOpen` | 4,410,375 | 0 |
| `FuzzReassembler`, from an empty corpus | 3,511,077 | 0 |
| `FuzzReplyPayload` | 73,054 | 0 |
