# The faults of release 0.1.0, checked again

A separate model instance, which had written none of the fixes, repeated each known fault with the built binaries, on nine servers unless a row says otherwise.
The machine was busy, so times are noisy. "Test only" means that the fault was not repeated outside the project's test.

| Fault | The project's test | Result with the binaries |
|---|---|---|
| `settle` commits a forgery | `TestSettleStoresNoForgeryAfterLostDisks` | With a forger and four wiped disks, it showed both candidates and stored only the choice. The next write read back. |
| The counter wraps | `TestWriteAfterTheMaximumCounterFails` | `put` and `delete` exit with 4 and name the cause. |
| A zeroed last block looks like a torn write | `TestZeroedEndOfLogIsNeverTakenForTornWrite`, `TestLostLastBlocksCauseNoStaleRead` | Three partitions became incomplete on each of two servers, and were refilled. |
| Files removed under a server | `TestFilesRemovedUnderRunningServersAreRefilled`, `TestDirectoryIsLockedEvenWithoutLockFile` | The servers left service and were refilled. With all nine directories removed, no write was acknowledged. A second process was refused. |
| Rotation loses audit entries | `TestRotationUnderTwoWritersLosesNoEntry` | 8,959 of 8,959 entries after five rotations |
| A repeated installation empties the cluster | `TestCopyingTheBundlesAgainLosesNoRecord` | The record survived `bundle install`, `cp -rT` and `cluster activate` (seven servers, b=1). |
| A failed pipeline erases a record | `test/e2e/conditional_test.go` | Exit code 2, and the value stays. |
| Group sizes that can stall | `TestGroupSizes`, `TestRecoverFreesTheSizesThatCanStall` | `init` refuses 5 and 7. |
| Four wiped disks strand records | `TestServiceReturnsWithoutAnOperator`, `TestWipedServersFinishAPendingWrite` | Under load, all were active after 4 s, and 2,000 of 2,000 records read back. With a pending write, `export` succeeded too. |
| Flipped bits stop the cluster | `TestOneFlippedBitOnFiveOfNineServersAndFullRestart` | With a bit in a header, or in the manifest, of five servers: active after 3 s, 10,000 of 10,000 records. |
| A disk full of superseded values | `TestOverwritesContinueOnDiskThatFillsWithSupersededValues` | On disks of 472 MiB no write failed, and the servers restarted. |
| Disk use above its bound | `TestWritesSlowDownBeforeDiskUsagePassesItsBound` | **Failed once, and fixed.** See below. |
| Full pending lists | `TestFullPendingListsBlockNoWrite` | Lists of 65,536 on one and on three servers emptied, and the key stayed writable. |
| A read error prevents opening | `TestUnreadableFileDoesNotPreventOpening` | Test only |
| A full or closed standard error | `TestDaemonsSurviveTheirEnvironment` | All three daemons served with either, and after SIGHUP. |
| The gateway's memory, and stalled callers | `TestGatewayMemoryIsBounded`, `TestStalledCallersDoNotBlockOthers` | At most 364 MiB. With 512 writers of 4 MiB, 551 writes succeeded and 56 exceeded the caller's 30 s. Stalled callers blocked nobody. |
| Unsafe default group sizes | `TestGroupSizes`, `TestServiceReturnsWithoutAnOperator` | The defaults are 6 and 10. With ten servers, two paused, killed writers and four restarts of the rest, 3,000 of 3,000 records read back. |
| False reassurance | `TestStopNeedsAnAgentThatKeepsRunningAndReachesTheServers`, `TestGatewayWithARevokedCertificateIsNotReady`, `TestApplyAfterEveryAddressChanged`, `alerts_test.yml` | "NOT safe" without an agent; 503 after the revocation; all servers active at their new addresses. The alert's test passes under `promtool`. |
| A security step misses hosts | `TestBundleChecksSiteAndID`, `TestValueKeyRotatesUnderLoad`, `TestExpiringCertificateIsListedDespiteALaterOne` | A missing or misspelled site, a repeated ID and a write under the old key were refused. The renewed certificate was listed. |
| A split frame counts as forgery | `TestIdleFrameThatSpansRecordsIsNoEvidence` | Test only |
| Concurrent edits lose an allergy | `TestConcurrentUpdatesWithLiarsLoseNoEntry` | None lost in 100 trials with `If-Match` |
| A second export is skipped | `TestInterleavingOfSourcesMakesNoDifference` | The union |
| A newer export is ignored | `TestOrderOfImportsMakesNoDifference` | Updates, moves and deletions apply, and one ID for two patients is refused. Dated resources give one result in either order. An undated export that is repeated after a newer one is a conflict. |
| Two sources' patient IDs are equated | `TestPatientIDsOfTwoSourcesAreNotEquated` | Refused without a map, also under one source name |
| A prescription lacks its drug | `TestListIncludesItsMedications` | Included |
| Valid resources block an import | `TestPatientIsFound`, `TestResourcesWithoutPatientAreCounted` | Imported with `fullUrl`, or counted |
| `restore` cannot select or preview | `TestRestoreUndoesOnlyTheSelectedRecords` | The dry run wrote nothing, and `--key` changed one record. |
| Imports that are killed or concurrent | `TestSourcesAreKilledAndImportAgainBesideEdits` | Three sources, each killed three times, beside 400 edits: all 2,000 lists were exact. |
| A reset goes unnoticed | `TestResetBehindDataIsNoticed` | Test only |
| A paused machine's clock | `TestSuspendsPausesAndSteps` | Test only. `docs/guarantees.md` states what remains. |
| Sessions without a maximum age | `TestServerEndsAnOverdueSession` | Test only |
| Half-close, encodings and HEAD | `TestHalfClosedConnectionIsAnswered`, `TestRefusedRequestsWriteNothing` | 100 of 100 half-closed requests succeeded; 415 twice; 200 |
| A rename on Windows; the audit directory's sync | `TestOnlyAFileInUseIsRetried`; `TestRotationSyncsTheDirectory` | Not run on Windows. The second observes that the directory is opened, not the fsync, and fails without the call. |
| Debian versions and lintian | `packaging/verify.sh` | It passes. |
| An inventory row that starts with `#` | `TestErrorsNameTheLineAndValue` | Refused, with the line and the cause |
| The files of 0.1.0 | `TestReleasedClusterOpensWhole`, `TestReleasedBackupRestores` | Both pass, on real processes. |

## The disk bound

With 256 writers of 64 KiB values and 187 MiB of live data, a server reached 944 MiB where the documented bound gave 888. Two more runs stayed within it, at 634 and 648 MiB.
The log's limit included all retained values, so a burst raised the limit as fast as it filled the log. They now count only up to the size of the live data.
Three runs then peaked at 665, 634 and 607 MiB, with 923, 869 and 629 writes/s. The two runs between them, without the change, made 648 and 863 writes/s.

## A new fault: retries stopped for seconds

The same load showed up to 8 s without one completed write, and 110 of 203,720 writes timed out in a run of 240 s. Two guesses were wrong: a probe saw no slow fsync,
and under simulated time 256 writes recovered at once from an overload that outlasted their acknowledgements.

The cause was a race that one thread cannot have. Many jobs found the client's retry budget positive before any of them had withdrawn from it, and the debt was repaid at 20 requests a second.
The budget now keeps at most one job's debt (`TestConcurrentRetriesLeaveOnlyOneJobsDebt`). In one more run of 240 s, on a busier machine, none of 144,804 writes failed, and the slowest took 2.9 s.
One read was refused as overloaded. The cost is that racing jobs exceed the budget, by up to 815 requests in one second of that run.
