# Three tests failed, or nearly failed, on a busy machine

- **ID:** KB41. **Promises:** none. **Status:** fixed, except that a starved cluster refuses operations.
- **Found by:** earlier test runs. Each was reproduced with parallel copies under `taskset`, on cores that other work also used.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `TestConcurrentSendersGetTheirOwnReplies` | With 30 copies on one core, 66 of 90 runs failed. | The senders share a process with the server, whose handshake then passed its timeout of 5 s. | The dial waits until half of the requests are held for it, and the rest race with it. A second pass uses the open connection. Then 30 of 30 passed. |
| `TestServiceReturnsWithoutAnOperator` | Six recoveries took 4.0 to 5.1 s, against 5.5 s. | A catch-up waited a second for active sources. If others became active meanwhile, it spent another second on a read that they could not decide. | The agent skips that read if every member has sent its listing or failed, and the listings show that it cannot succeed. Twelve recoveries on two cores took 3.8 to 4.3 s. |
| `TestQuarantineFailsOnlyTheSitesWorkstations` | With five copies on two cores, 9 of 10 runs had failed operations, some before the quarantine. | The cluster and its load need about 0.57 cores, and got less. With two copies, 6 of 6 passed. | None: an overloaded cluster refuses operations. |

- **Test:** `TestCatchUpSkipsAReadThatActiveSourcesCannotDecide` in internal/harness/simulation; mutation `active-sources-are-awaited-twice`.
- **A silent member:** One that neither answered nor refused still cost the second wait: 4.4 s instead of 3.3 s (`TestSilentMemberCostsTheCatchUpOneWait`). A round noticed silence only when another reply arrived, and the listings counted only once the fallback was due.
  A round of summaries now ends when its last server becomes silent, and the read is skipped beside silent members too. Deciding on the fallback after the round of summaries gave only 3.8 s, and was taken back.
  So was ending every round that way: `recover` then began to list a second earlier, and named a server that was down for 5 s (`TestRecoverCountsTheCopiesOfAServerThatRestarts`).
- **Under load:** With two copies on two cores, `TestServiceReturnsWithoutAnOperator` failed 1 of 8 runs after the fix. The four timeouts of an earlier soak, at a load average near 60, were not investigated.
- **Second diagnosis:** Neither remaining failure showed a fault of the system. With four copies of the quarantine scenario on two shared cores, 6 of 8 runs failed 1 to 797 operations. They sent 23,400 to 27,700 requests, against 28,400 with enough CPU, so nothing multiplies the load. The sampled operations had started up to 1.5 s of their 3 s late, and none had been refused a retry. Of the 5.5 s that `TestServiceReturnsWithoutAnOperator` allows, 2.2 s are the wait that safety needs, and 1 s is the wait for active sources. With three copies on two cores, the recovery under load missed the limit, and the next one, mostly without load, took 4.2 to 4.5 s. Each test needs about one core.
- **Further cases:** At load averages above 100, four more tests failed once each. `TestServersRecoverUnderLoad` kept two servers down for 100 s, so writes of undecided records passed their 60 s. In `TestByzantineServersChangeNoCountOrBackup`, a restore counted 28 of 200 records as identical instead of stored. `TestServiceReturnsAfterCongestion` and `TestCompareLiesRunsEachSizeBetweenReferences` were not diagnosed.
- **Third diagnosis:** At d8e55802, each of the remaining tests was made to fail. None showed a wrong answer, or a failure that outlasted the lack of CPU time.
  `TestByzantineServersChangeNoCountOrBackup` had shown a product bug, 0.6 review-7, which is fixed.

  | Test | Starved by | Failed | Cause |
  |---|---|---|---|
  | `TestServersRecoverUnderLoad` | Three copies on two busy cores | 3 of 6 | The restart of all servers took 7.5 to 8.5 s. At 75 calls a second, a client then has more than its 512 slots, and [refuses](../../docs/go-client.md) calls that have waited for one. All samples had that error. |
  | `TestServiceReturnsAfterCongestion` | Four copies on two busy cores | 1 of 16 cases | The processes got 0.45 cores, and the read p99 was 0.9 s before the fault. Three writes that arrived in one second, 8 s after the fault, timed out. Those before and after them succeeded. |
  | `TestLiesAboutBallotsAreMasked` | The same | 4 of 4 | In the run that was read, the processes got 0.54 cores and finished 127 of about 220 operations a second, so the backlog passed the timeout. It grew from the first second, under every kind of lie. |
  | `TestCompareLiesRunsEachSizeBetweenReferences` | Six copies on one busy core | 1 of 12 | No operation ended inside its measured window of 500 ms. |
  | `TestOnlyLargeValuesUseTLS` | SIGSTOP for up to 3 s at a time | 1 of 8, and 0 of 16 with shorter stops | The download of 4 MiB passed its timeout of 5 s. The log of its one earlier failure is gone, so that may have had another cause. |

- **Fix of the tests' failures:** The packages with real-time loads [have their own cores](../dependable-ci.md). No limit has changed, so other programs can still starve them.
- **Cost:** None known.
- **Failed attempts:** Skipping the first wait, where the silent members are too few to be enough sources, made members activate at different times, and the later ones waited anyway: 4 of 8 runs failed with two copies.
  Without the client's congestion window, the quarantine test still failed at least 7 of 10 runs.
  Retries that are free after a refusal by that window changed nothing: 6 of 8 runs failed.
