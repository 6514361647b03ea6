package mutation

// These mutations abort or repeat a transfer that makes progress, or keep one that does not.
func init() {
	addMutations([]Mutation{
		{
			Name: "lost-segments-abort-nothing", File: "internal/transport/client/upload.go", IsBeyondSeeds: true,
			Test: "TestDeadConnectionOfTheLargestValueIsReplacedWithinSeconds", TestPackage: "./internal/transport/client",
			Old: "t.Abort(errDeadConnection)", New: "",
		},
		{
			Name: "upload-counts-as-silence", File: "internal/rpc/receiver.go", IsBeyondSeeds: true,
			Test: "TestUploadThatProgressesIsNeitherAbortedNorTimedOut", TestPackage: "./internal/rpc",
			Old: "\tr.uploadSilentSince = now\n", New: "",
		},
		{
			Name: "upload-times-out", File: "internal/rpc/receiver.go", IsBeyondSeeds: true,
			Test: "TestUploadThatProgressesIsNeitherAbortedNorTimedOut", TestPackage: "./internal/rpc",
			Old: "min(maxUploadGap, c.deadline-now)", New: "0",
		},
		{
			Name: "upload-is-aborted-again", File: "internal/rpc/timeouts.go", IsBeyondSeeds: true,
			Test: "TestUploadWithoutReportsIsAbortedOnlyOnce", TestPackage: "./internal/rpc",
			Old: "if !p.hasAbortedUpload {", New: "if true {",
		},
		{
			Name: "any-reply-hides-a-dead-upload", File: "internal/rpc/timeouts.go", IsBeyondSeeds: true,
			Test: "TestOtherRepliesDoNotHideTheDeadConnectionOfALargeStore", TestPackage: "./internal/rpc",
			Old: "min(silentSince, p.uploadSilentSince)", New: "p.silentSince",
		},
		{
			Name: "upload-is-not-watched", File: "internal/transport/client/tls.go", IsBeyondSeeds: true,
			Test: "TestSlowUploadReportsItsProgress", TestPackage: "./internal/transport/client",
			Old: "t.watchUpload()", New: "",
		},
		{
			Name: "retirement-ends-an-upload", File: "internal/transport/client/tls.go", IsBeyondSeeds: true,
			Test: "TestRetiredConnectionOutlastsItsTransfers", TestPackage: "./internal/transport/client",
			Old: "max(t.lastDeadline-t.lastSendAt, 0)+", New: "",
		},
		{
			Name: "retirement-ends-a-download", File: "internal/transport/client/tls.go", IsBeyondSeeds: true,
			Test: "TestRetiredConnectionOutlastsItsTransfers", TestPackage: "./internal/transport/client",
			Old: "t.hasLargePartialFrame.Load() &&", New: "false &&",
		},
		{
			Name: "small-value-gets-no-transfer-time", File: "internal/coordinator/engine/execution.go", IsBeyondSeeds: true,
			Test: "TestWriteOnASlowLinkTakesLittleLongerThanItsCopies",
			Old:  ":= len(e.members), time.Duration(1)", New: ":= 0, time.Duration(1)",
		},
		{
			Name: "queued-datagram-is-repeated", File: "internal/transport/client/repeat.go", IsBeyondSeeds: true,
			Test: "TestWriteOnASlowLinkTakesLittleLongerThanItsCopies",
			Old:  "m.getDepartureTimeLocked() + timeout", New: "now",
		},
		{
			Name: "queued-reply-is-requested-again", File: "internal/transport/client/repeat.go", IsBeyondSeeds: true,
			Test: "TestReadOnASlowLinkDownloadsFewCopies",
			Old:  "m.mayWaitInDownlinkLocked(now, timeout)", New: "false",
		},
		{
			Name: "incomplete-reply-is-no-loss", File: "internal/transport/client/repeat.go", IsBeyondSeeds: true,
			Test: "TestIncompleteReplyMovesAStalledReadToTLS", TestPackage: "./internal/transport/client",
			Old: " || (isStalled && m.replyFragmentBytes > smallMessageBytes)", New: "",
		},
		{
			Name: "every-member-sends-the-value", File: "internal/protocol/register/read_values.go", IsBeyondSeeds: true,
			Test: "TestReadOnASlowLinkDownloadsFewCopies",
			Old:  "r.thresholds.Vouch - providers.Len()", New: "r.thresholds.GroupSize",
		},
		{
			Name: "reply-times-out-behind-a-value", File: "internal/rpc/downlink.go", IsBeyondSeeds: true,
			Test: "TestReadOnASlowLinkDownloadsFewCopies",
			Old:  "dueAt+maxWait", New: "dueAt+0*maxWait",
		},
		{
			Name: "later-upload-hides-a-dead-one", File: "internal/rpc/receiver.go", IsBeyondSeeds: true,
			Test: "TestLaterLargeTransfersDoNotHideTheDeadConnectionOfALargeStore", TestPackage: "./internal/rpc",
			Old: " && !r.hasEarlierUploadLocked(c)", New: "",
		},
		{
			Name: "read-retries-during-a-download", File: "internal/protocol/register/read_requests.go", IsBeyondSeeds: true,
			Test: "TestLargeReadLeavesTheRetryBudgetToTheNextOperation",
			Old:  " || r.awaitsLargeValue()", New: "",
		},
		{
			Name: "outage-restarts-a-slow-upload", File: "internal/transport/client/upload.go", IsBeyondSeeds: true,
			Test: "TestSlowUploadIsAbortedOnlyIfItsServerIsReachable", TestPackage: "./internal/transport/client",
			Old: "t.handler.WasServerReachable(now-age)", New: "now-slowUploadAt >= slowUploadMemory",
		},
		{
			Name: "probe-after-an-outage-counts", File: "internal/transport/client/connection.go", IsBeyondSeeds: true,
			Test: "TestSlowUploadIsAbortedOnlyIfItsServerIsReachable", TestPackage: "./internal/transport/client",
			Old: "r.reachableSince <= at && ", New: "",
		},
		{
			Name: "probe-before-an-outage-counts", File: "internal/transport/client/connection.go", IsBeyondSeeds: true,
			Test: "TestSlowUploadSurvivesTwoOutages", TestPackage: "./internal/transport/client",
			Old: "at <= r.lastAnsweredSentAt", New: "at <= r.lastAnsweredSentAt+maxProbeGap",
		},
		{
			Name: "no-probe-precedes-a-retransmission", File: "internal/transport/client/upload.go", IsBeyondSeeds: true,
			Test: "TestSlowUploadReplacesAConnectionThatDiedInAnOutage", TestPackage: "./internal/transport/client",
			Old: " || retransmission.Timeout-age <= maxProbeGap", New: "",
		},
		{
			Name: "stalled-upload-probes-at-every-poll", File: "internal/transport/client/upload.go", IsBeyondSeeds: true,
			Test: "TestProbesOfAStalledUploadBackOff", TestPackage: "./internal/transport/client",
			Old: "if age < maxProbeGap ||", New: "if true ||",
		},
		{
			Name: "link-counts-as-fast-after-an-outage", File: "internal/transport/client/upload.go", IsBeyondSeeds: true,
			Test: "TestSlowUploadSurvivesAnOutageJustAfterItResumes", TestPackage: "./internal/transport/client",
			Old: "t.slowStallAt.Store(int64(now))", New: "",
		},
		{
			Name: "later-download-hides-a-dead-connection", File: "internal/rpc/downlink.go", IsBeyondSeeds: true,
			Test: "TestLaterDownloadsDoNotHideADeadConnection", TestPackage: "./internal/rpc",
			Old: "int64(dueAt) < s.overtakenUntil.Load()", New: "false",
		},
		{
			Name: "download-of-30-kb-hides-a-dead-connection", File: "internal/rpc/downlink.go", IsBeyondSeeds: true,
			Test: "TestLaterDownloadsDoNotHideADeadConnection", TestPackage: "./internal/rpc",
			Old: ">= minDownloadBytes", New: "> MaxSmallBytes",
		},
		{
			Name: "first-requests-get-no-transfer-time", File: "internal/coordinator/engine/execution.go", IsBeyondSeeds: true,
			Test: "TestReadOnASlowLinkDownloadsFewCopies",
			Old:  "if j.load == loadIdle && request.SmallValueOnly {", New: "if false {",
		},
		{
			Name: "missing-reports-allow-further-copies", File: "internal/protocol/register/read_values.go", IsBeyondSeeds: true,
			Test: "TestReadOnASlowLinkDownloadsFewCopies",
			Old:  "if r.reported != 0 {", New: "if r.reported == 0 {\n\t\treturn r.thresholds.GroupSize\n\t} else {",
		},
	})
}
