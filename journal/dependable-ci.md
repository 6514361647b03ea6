# A CI that fails only for a reason

CI had refused three of four submissions, each for one test that had passed locally.

| Cause | Change |
|---|---|
| `Close` [could drop a write's Commits](bugs/close-drops-the-last-commits.md). | The product is fixed, and the test is exact again. |
| Real-time loads shared the cores with the simulator and import's models (KB41). | `internal/corelock`: packages with such loads run alone, with at most one parallel test for four cores. No limit, timing, workload or seed has changed. |
| Go's cache hid failures, also after a change of an embedded file. | `.ci/run` passes `-count=1`, and the tests of binaries register embedded files. |
| The race detector omitted the history, forensics, records and proposer packages (listed-50). | It covers them. |

The lock is a file in the `go` command's temporary directory, so it binds only the packages of one command. Waiting counts toward that command's timeout, which is why the README passes `-timeout`.
Lowering the priority of the models was rejected, because two of their packages also start clusters, which would inherit it.

The wrong values of `TestConstantEviction` (listed-41) were [empty refusals for overload](speed-independent-tests.md), and that entry has the causes of the other two tests.
`TestByzantineServersChangeNoCountOrBackup` showed a product bug, 0.6 review-7. KB41's other tests [lack CPU time when they fail](bugs/tests-fail-under-cpu-starvation.md).

The upgrade tests use release 0.5.0 at 24b5981d. A later commit for it, 0a242f6a, is not in the history.

## Runs

Each ran `.ci/run` uncached in a fresh clone, on 32 cores.

| Commit | Load average beside it | Result |
|---|---|---|
| 4aaee54b | 70 to 115 | Passed in 24 minutes |
| fc1e0a9f | 20 to 150 | Passed in 25 minutes |
| d8e55802 | About 40 | Passed in 22.5 minutes |
| d8e55802 | None, on the CI's own machine | Passed in 23 minutes |
| e43c5656 | 50 to 150 | **Failed** under the race detector, in `TestVersionThatIsPendingOnEveryMemberIsCommitted` |
| 6a615427 | 40 to 100 | **Failed** in `TestReconcileFindsAMapThatOnlyANewServerHas` |
| c8ba65f8 | 30 to 190 | **Failed** under the race detector, in the tests of import |
| 7bf8c2a5 | None | Stopped after its step `go test` had passed, to fix that race |
| 5085f192 | None | Passed in 25 minutes |
| 5085f192 | None, on the CI's own machine | Passed in 23 minutes |
| ac7424c7 | 100 to 180 | Passed in 37 minutes |
| 24f18eb8 | 60 to 340 | **Failed** in three tests of test/e2e |
| 164bfe7b | 30 to 100 | Stopped near the end of its step `go test`, without a failure, to test a later commit |
| f2f5e69c | None, after its first minute | **Failed** under the race detector, which crashed in `TestRunningArchiveLosesNoValueUnderLoad` |
| 451e203b | None, on the CI's own machine | Passed in 26 minutes |
| 44c5920a | 50 to 110 | **Failed** in `TestSelectiveForeignRestoreKeepsTheSuspension` |
| 096252b6 | 40 to 170 | **Failed** under the race detector, in `TestFullConnectionsAndLargeWritesFitInTheHeapLimit` |
| b48a9f64 | None | **Failed** under the race detector, in `TestClient/UnchangedValueIsNotTransferred` |

In the first failure one of nine servers kept the version pending. The test had switched anti-entropy off, and required the sweep of lost Commits to reach every member, although its read skips a slow one.
With one server paused during the sweep, that server lacked the Commit in 12 of 12 runs, and an agent with anti-entropy then gave it the Commit in all 12. The test now checks both steps.

In the second, the servers' logs show the forked epoch arriving out of the test's order. An agent that still polled the removed server had spread its map, so the command rightly gave the plain error of a fork.
The test now stops the agents while it sends the two maps.

The third was one data race in a test's hook: `runBeforeWrite` cleared `InterceptWrite` while other workers read it. The hook now sets an atomic flag.

The fourth had timeouts in `TestGatewayMemoryIsBounded` and two tests of repeated requests, with "no reply" from all nine servers, while a scenario and eight other jobs took the load average to 340.
The three tests then ran alternately with 5085f192, three times each at a load average of about 50. All passed, and each took less time with the newer code. CPU starvation is inferred from that.

The fifth was a SIGSEGV in the detector's own `SlotLock`, while a synctest bubble ran its timers. One of ten further processes ended in a failed internal check of the detector, and the others reached a timeout of 100 s without a report.
In Go 1.26.8 all timers of a bubble share one context of the detector, which a `select` and the bubble's root can use at once. That interleaving is inferred from the source. The test now runs only without the detector, which gets the same tasks from `TestRunningArchiveStoresEveryValueInRealTime`.

The sixth was no matter of timing. The fix of [s4ops-1](bugs/restore-keeps-a-stale-copy-by-its-time.md) gives that record another reason, and the test now requires both errors in turn.

The seventh measured the heap of the whole test process, and found just over its limit of 256 MiB. Alone it finds 247 to 249 MiB in 12 runs, and after the package's other tests 253 in three.
That those tests had left 3 MiB more under load is inferred. It now runs in a process of its own, with the same limit.

The eighth counted one whole value where it expects none. A read can ask a second server for a value, and does not wait for that copy, which the test then counted as its next listing's.
In 100 runs with a pause of 150 ms before the count, 22 received over 50 kB of such a copy in the pause, up to 404 kB, and none more than 33 kB afterwards. The test now begins to count once those replies have ended.

CI has no `promtool`. With Debian's, version 2.42, `alerts_test.yml` passed at d8e55802.
