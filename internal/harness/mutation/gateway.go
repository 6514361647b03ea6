package mutation

// These mutations break the gateway's rules for repeated requests and for its audit log.
func init() {
	const gatewayPackage = "./internal/gateway"
	addMutations([]Mutation{
		{
			Name: "gateway-writes-after-disconnect", File: "internal/gateway/operation.go",
			Old: "return c.checkConnection()", New: "return nil",
			Test: "TestHalfClosedConnectionIsAnswered", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "write-queue-uses-the-whole-timeout", File: "internal/gateway/write.go",
			Old: "timeout/2", New: "timeout",
			Test: "TestWriteWaitsInTheQueueForHalfOfTheTimeout", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "write-queue-shortens-the-timeout", File: "internal/gateway/write.go",
			Old:  "release, refusal := h.writeQueues.acquireTurn(c, w, timeout/2)",
			New:  "queuedAt := time.Now(); release, refusal := h.writeQueues.acquireTurn(c, w, timeout/2); timeout -= time.Since(queuedAt)",
			Test: "TestOverloadedRecordWithSlowWritesKeepsItsThroughput", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "write-queue-admits-every-write", File: "internal/gateway/write_queues.go",
			Old: "NewWeighted(1)", New: "NewWeighted(1 << 20)",
			Test: "TestQueuedWritesDelayNoOtherRecord", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "write-queue-ignores-the-size", File: "internal/gateway/write_queues.go",
			Old: "len(w.value) > maxSmallBytes", New: "false",
			Test: "TestSmallWriteDoesNotQueueBehindAWaitForMemory", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "write-queue-keeps-closed-connections", File: "internal/gateway/write_queues.go",
			Old: "c.request.Context()", New: "context.Background()",
			Test: "TestClosedConnectionLeavesTheWriteQueue", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "health-check-skips-the-confirmation", File: "health.go",
			Old: "c.coordinator.ConfirmMapForRecord(ctx, record)", New: "ctx.Err()",
			Test: "TestCheckHealthRequiresAConfirmedMap", TestPackage: ".", IsBeyondSeeds: true,
		},
		{
			Name: "health-check-waits-for-the-save", File: "health.go",
			Old: "ExchangeWithoutSaving", New: "Exchange",
			Test: "TestCheckHealthDoesNotWaitForTheStateDirectory", TestPackage: ".", IsBeyondSeeds: true,
		},
		{
			Name: "batch-decodes-invalid-text", File: "internal/gateway/batch.go",
			Old: "!utf8.Valid(body) && json.Valid(body)", New: "false",
			Test: "TestInvalidUTF8IsRefusedWithoutDecoding", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "batch-buffers-a-long-key", File: "internal/gateway/batch.go",
			Old: "min(len(key), keyChunkBytes)", New: "len(key)",
			Test: "TestBatchResultDoesNotBufferALongKey", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-drops-unrestored-lines", File: "internal/gateway/audit_spool.go",
			Old: "a.spool.isRestoring.Store(true)", New: "",
			Test: "TestSpoolKeepsEntriesUntilAFullLogAcceptsThem", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-opens-only-at-start", File: "internal/gateway/audit_spool.go",
			Old: "err := s.openFiles()", New: "err := error(nil)",
			Test: "TestSpoolOpensOnceItsDirectoryIsWritable", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-empties-unread-files", File: "internal/gateway/audit_spool.go",
			Old: "isRestored := readErr == nil && ", New: "isRestored := ",
			Test: "TestWriteOnlySpoolKeepsItsContentAndStopsGrowing", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-empties-files-before-the-restore", File: "internal/gateway/audit_spool.go",
			Old: " && len(s.content) == 0", New: "",
			Test: "TestUnreadableSpoolLosesNoEntry", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-reads-only-at-start", File: "internal/gateway/audit_spool.go",
			Old: "isFirst || time.Since(s.readAt) >= auditCheckInterval", New: "isFirst",
			Test: "TestUnreadableSpoolLosesNoEntry", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-ignores-a-missing-directory", File: "internal/gateway/audit_spool.go",
			Old: " && s.files[0] != nil", New: "",
			Test: "TestUnreadableSpoolLosesNoEntry", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-grows-while-unreadable", File: "internal/gateway/audit_spool.go",
			Old: " || readErr != nil && s.lineCount > maxReplayCount", New: "",
			Test: "TestWriteOnlySpoolKeepsItsContentAndStopsGrowing", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-restore-skips-newer-entries", File: "internal/gateway/audit_spool.go",
			Old: "a.unrestoredLines, lines...)", New: "a.unrestoredLines, slices.DeleteFunc(lines, func(text []byte) bool { return isInLog[sha256.Sum256(text)] })...)",
			Test: "TestRestoredEntriesEvictNoNewerEntry", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-restore-skips-the-current-run", File: "internal/gateway/audit_spool.go",
			Old: "range a.recentLines {", New: "range a.recentLines[:0] {",
			Test: "TestLateRestoreEvictsNoEntryOfTheCurrentRun", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-resets-its-line-count", File: "internal/gateway/audit_spool.go",
			Old: "s.lineCount = lineCounts[s.activeIndex]", New: "",
			Test: "TestRestartsDoNotGrowTheSpool", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-saves-every-restored-line", File: "internal/gateway/audit_spool.go",
			Old: "s.unsaved = s.unsaved[max(0, len(s.unsaved)-maxReplayCount):]", New: "",
			Test: "TestRestartsDoNotGrowTheSpool", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-counts-older-lines", File: "internal/gateway/audit_spool.go",
			Old: "len(lines) > 0 && lines[0].entryTime", New: "false && lines[0].entryTime",
			Test: "TestRestartKeepsTheNewerSpoolFile", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-keeps-removed-files", File: "internal/gateway/audit_spool.go",
			Old: "s.releaseRemovedFiles(), ", New: "",
			Test: "TestRemovedSpoolIsReopened", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-read-error-counts-as-a-match", File: "internal/gateway/audit_file.go",
			Old: "err == nil && bytes.Equal", New: "err != nil || bytes.Equal",
			Test: "TestUnreadableLogAtTheStartLosesNoEntry", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-read-error-hides-a-truncation", File: "internal/gateway/audit_file.go",
			Old: "!hasText || f.hasReadError", New: "!hasText",
			Test: "TestTruncationOfAnUnreadableLogLosesNoEntry", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-read-error-expires-entries", File: "internal/gateway/audit_writer.go",
			Old: "!a.file.hasReadError && ", New: "",
			Test: "TestTruncationOfAnUnreadableLogLosesNoEntry", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "heap-limit-ignores-data-limit", File: "internal/gateway/memory.go",
			Old: "dataLimitBytes/2", New: "dataLimitBytes",
			Test: "TestHeapLimitLeavesRoomUnderADataLimit", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "entity-tags-are-not-charged", File: "internal/gateway/handler.go",
			Old: "c.chargeBytes(stringHeaderBytes *", New: "c.chargeBytes(0 *",
			Test: "TestEntityTagsCountTowardTheConnectionLimit", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-spool-has-no-timeout", File: "internal/gateway/audit_spool.go",
			Old: "time.After(spoolTimeout)", New: "time.After(time.Hour)",
			Test: "TestBlockedSpoolRefusesNoEntry", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-close-drops-retained-entries", File: "internal/gateway/audit.go",
			Old: "time.Since(progressAt) >= a.timeout", New: "time.Since(progressAt) >= 0",
			Test: "TestCloseWritesRetainedEntriesToASlowCollector", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-pipe-gets-expired-entries", File: "internal/gateway/audit.go",
			Old: "batchLength = 1", New: "batchLength = len(a.queue)",
			Test: "TestReadsThatTimeOutBehindASlowWriteGetNoLines", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-start-forgets-unrestored-entries", File: "internal/gateway/audit_writer.go",
			Old: "err := a.commitUnrestoredLines()", New: "err := error(nil)",
			Test: "TestFullLogAtTheStartKeepsTheSpool", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "batch-decodes-excess-keys", File: "internal/gateway/batch.go",
			Old: "var elements []skippedValue", New: "var elements []string",
			Test: "TestExcessKeysAreRefusedWithoutDecoding", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-repeats-durable-lines", File: "internal/gateway/audit.go",
			Old: "request.isRetained && !request.isDurable.Load()", New: "request.isRetained && err != nil",
			Test: "TestRetainedEntriesUseFreedSpaceOnce", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-ignores-short-write", File: "internal/gateway/audit_writer.go",
			Old: "a.file.writtenBytes > previousBytes", New: "err == nil && a.file.writtenBytes > previousBytes",
			Test: "TestEntryWithoutItsNewlineIsCorrected", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-retries-whole-batch", File: "internal/gateway/audit_writer.go",
			Old: "min(durableCount+1, remainingCount)", New: "remainingCount",
			Test: "TestFailedSyncsAreCorrectedWithBoundedOutput", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "audit-replay-is-not-synced", File: "internal/gateway/audit_writer.go",
			Old: "syncErr := a.file.sync()", New: "syncErr := error(nil)",
			Test: "TestReplayIsRepeatedAfterAFailedSync", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "gateway-answers-before-audit-sync", File: "internal/gateway/audit_writer.go",
			Old: "return a.file.sync()", New: "return nil",
			Test: "TestReadIsAnsweredOnlyAfterItsEntryIsSynced", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "request-ignores-dropped-entries", File: "internal/protocol/conditional/request.go",
			Old: "!log.hasEntriesSince(slot, getProposalID(base))", New: "false",
			Test: "TestRequestIsFoundByItsTag", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "request-trusts-undecided-tag", File: "internal/protocol/conditional/request.go",
			Old: " || current.Version.Less(slot)", New: "",
			Test: "TestRequestIsFoundByItsTag", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "request-ignores-closed-chain", File: "internal/protocol/conditional/closed_chain.go",
			Old: "isChainClosed(slot, accepted.Version)", New: "false",
			Test: "TestMarkerClosesAChainBehindALaterPromise", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "request-learns-no-log", File: "internal/protocol/conditional/closed_chain.go",
			Old: "!p.ballotSlot.Less(end) && !p.isPreemptedBy(promised.Version)", New: "false",
			Test: "TestChainStaysClosedAfterAnAbandonedPromise", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "patch-is-announced-after-disconnect", File: "internal/protocol/conditional/patch.go",
			Old: "c.codec.CheckWriteGuard(); err != nil", New: "c.codec.CheckWriteGuard(); false",
			Test: "TestPatchIsNotAnnouncedIfItsWriteGuardFails", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "request-preempts-closing-ballot", File: "internal/protocol/conditional/closed_chain.go",
			Old: "waitDuration >= lease", New: "waitDuration >= 0",
			Test: "TestStaggeredLookupsShareABallot", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "request-learns-preempted-log", File: "internal/protocol/conditional/closed_chain.go",
			Old: " && !p.isPreemptedBy(promised.Version)", New: "",
			Test: "TestCopiesTakeEffectOnceInRandomSchedules", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "request-learns-incomplete-log", File: "internal/protocol/conditional/closed_chain.go",
			Old: "register.ReadOptions{}", New: "register.ReadOptions{IsRegular: true}",
			Test: "TestCopiesTakeEffectOnceInRandomSchedules", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "copy-leaves-earlier-chain-open", File: "internal/protocol/conditional/unanchored_request.go",
			Old: "log, err = waitForClosedChain(env, record, latest)", New: "",
			Test: "TestCopiesTakeEffectOnceInRandomSchedules", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "copy-proposes-on-replaced-base", File: "internal/protocol/conditional/proposal.go",
			Old: "p.isUnanchored && !p.hasProposed", New: "false",
			Test: "TestCopiesTakeEffectOnceInRandomSchedules", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "copy-repeats-its-tag", File: "internal/protocol/conditional/proposal.go",
			Old: "p.isUnanchored && slices.Contains(log.winners, p.tag)", New: "false",
			Test: "TestCopiesTakeEffectOnceInRandomSchedules", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "boundary-of-own-chain-counts", File: "internal/protocol/conditional/winners.go",
			Old: "getBoundary(slot.Counter - 1)", New: "getBoundary(slot.Counter)",
			Test: "TestDroppedSlotOfAnEarlierChainIsUnknown", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
	})
}
