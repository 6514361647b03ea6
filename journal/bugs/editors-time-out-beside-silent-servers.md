# A dozen editors timed out under packet loss beside two silent servers

- **ID:** s2core-1, lossy-editors. **Promises:** C5, F4, F5. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** At 8% loss each way, 25 of 103 calls missed their 10 s. With request IDs, calls waited for over 5 s at 3%.
- **Test:** `TestNoUpdateTimesOutAtHighLossBesideSilentLiars` and `TestNoEditWithARequestIDStarvesBesidePacketLossAndLiars` in internal/harness/simulation, and
  `TestTicketLossRateIgnoresReorderingAndOutages` and `TestTicketsCorrectTheEstimateFromASlowHandshake` in internal/rpc. The tester's load then had no failure in 435 calls, of which the slowest took 3.4 s.

With exactly q members left, every lost message must be repeated, and one member whose queue differs blocks the turn. The first four causes were found in the simulator, by removing each in turn.

| Cause | Fix |
|---|---|
| A Prepare that the members hold looks lost. Its repetitions and retries used up the retry budget, and real losses then waited for seconds. | A contended Prepare that completes earns one request for each member. On a path with measured loss, a retry is refunded as far as members answer it within 250 ms. Neither happens in an outage. |
| Lost renewals stayed in the datagram window for 10 s. A host with four callers then counted as busy, and moved to TCP, where a loss costs 200 ms. | Overtaken Ticket requests leave the window's count. |
| A table of 20 KB lost a fragment in a third of its messages. That looked like a router's short queue, and also moved the writers to TCP. | Such a message counts only from its sixth transmission on. |
| Demotion by timing flapped when all writers lost packets. Calls waited unequally, and the members' queues differed. | A client [measures its loss](../../docs/conditional-writes.md#lossy-links). Timing decides only without measured loss, and no demotion outlasts a call's first 6 s. |
| A client that only edits keeps the round-trip estimate of its handshakes, and so repeats late. With only the other fixes, 12 of 102 real calls failed on busy cores, and a second run completed 151 calls instead of 452. | Ticket replies restart an estimate whose timeout is half as long again as theirs. |

Simulated runs of 60 s, with twelve callers beside two silent liars; two seeds before and six after:

| Load | Failed calls before | Failed calls after | Slowest call after |
|---|---|---|---|
| Twelve hosts, 10% loss | 16 of 476 | 0 of 3,033 | 8.4 s |
| Three hosts, 8% loss | 67 of 307 | 0 of 3,539 | 2.6 s |
| Three hosts, 3% loss, request IDs | 20 of 575 | 0 of 3,186 | 4.1 s |

- **Cost:** A hot record's writers may send more repetitions. Behind a short queue, a message with a table takes five more transmissions before it moves to TLS.
  A writer that loses under 30% of its round trips keeps its position, and so delays the others more.
  Beside six callers with 40% loss, the others' p95 and p99 went from 0.39 and 1.03 s to 0.36 and 0.86 s over twelve seeds. The lossy callers' failures went from 40 of 353 to 0 of 624.
- **Failed attempts:** The guess that repetitions to the silent members take the budget was wrong: a limit on those changed nothing. More repetitions without more budget were worse, and renewals for 2 s gained nothing.
  The change of the window without the loss measurement raised the p95 of `TestLossyWriterDelaysOthersBriefly` to 1.2 s, because timing rarely demoted that writer. So did, to 0.69 s, ending its demotion after 2 s.
  Refunds on every path let a full uplink's backlog reach 3.2 s (`TestTransportShrinksItsWindowBehindAFullLink`). Without refunds, 5 of 2,859 calls still failed at 10% loss.
- **Not covered:** A client that is on TLS for another reason, such as a busy gateway, still pays TCP's recovery for each loss.
