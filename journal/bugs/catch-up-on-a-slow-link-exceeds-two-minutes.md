# A catch-up over a slow link takes over two minutes

- **ID:** s4checks-1. **Promises:** F5, A1. **Status:** open, and also in release 0.6.0. No answer was wrong. **Found by:** a model-run tester, with the script of [disks-6](catch-up-stalls-on-a-slow-link.md) on real processes.
- **Symptom:** Ten servers with 16,384 partitions restart, and the agent's link has 4 Mbit/s. In two of two runs at 451e203b, some were not active after 120 s. Release 0.6.0 passed its one run, which suggested a regression. The runs below show none, and each of them finished.
- **Cause:** The agent fills its link with summaries, and then discards most of them.
  The summaries of all servers have 4.1 MB, or 8 s of the link. A catch-up needs them twice: each target's own, and a shared round. The copies during the wait and each anti-entropy sweep fetch them too, at the same time.
  The link stayed full, and 36 to 73 MB reached the agent. Single connections then deliver nothing for over 3 s, so their batches and polls time out.
  Such a server counts as silent, so `Caller.sendAttempt` can also refuse the one repetition of a batch. `summaryTransfer` then discards the earlier batches.
  In a traced run, the first four rounds ended with the summaries of two to four servers, and the fifth with six, which activated six targets.
- **Test:** `TestSummariesPassASlowLinkWhoseConnectionsStall` in internal/harness/simulation is an expected failure. Its catch-up takes 342 s, and 81 s without the stalls. `TestSummariesPassASlowLink` has one queue without loss, so no connection stalls there.

## Measurements

The script's steps ran with a timeout of 240 s, at dd5daf50 unless the row says otherwise. Up to 14 clusters shared four cores of a loaded machine, and the two releases ran side by side. The script's control passes.

| Build and link | Seconds until all servers are active | Over 120 s |
|---|---|---|
| Release 0.6.0, 4 Mbit/s | 75, 87, 112, 122, 135, 156 | 3 of 6 |
| 4 Mbit/s | 78, 80, 93, 93, 134, 157 | 2 of 6 |
| 10 Mbit/s | 26, 38, 47 | 0 of 3 |
| 20 Mbit/s | 13, 16, 16 | 0 of 3 |

## Failed attempts

All ran at 4 Mbit/s.

| Change | Seconds | Over 120 s |
|---|---|---|
| A: no sweep while the polls show no active partition | 79, 107, 128, 131 | 2 of 4 |
| B: each batch after the first is sent to a silent server too, and has 10 s | 62, 77, 82, 84, 87, 99, 140, 147 | 2 of 8 |
| A and B | 49, 54, 57, 60, 61, 79, 82, 110 | 0 of 8 |
| A, and B with the usual 3 s | 57, 74, 75, 78, 81, 85 | 0 of 6 |

B fails `TestTimeoutOfOneBatchDiscardsNoSummaries`, and lets a slow liar hold a round for longer. The last row passes that test, and is the best start for a fix.
It was left out because it only narrows the bug: a simulation with stalls, at 16,384 partitions and 4 Mbit/s, still exceeded 120 s with it. It also changes when sweeps run after any restart of all servers, and no simulation campaign has checked that.
A full fix would probably keep the batches of a failed transfer, and limit the summaries in flight for all of an agent's tasks together. Neither was tried.
