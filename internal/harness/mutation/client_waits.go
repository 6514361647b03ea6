package mutation

// These mutations make a client wait for something that its call does not need.
func init() {
	addMutations([]Mutation{
		{
			Name: "failed-member-extends-the-window", File: "internal/protocol/register/operation.go", IsBeyondSeeds: true,
			Test: "TestWriteCountsALegacyMemberSoonAfterPauses", TestPackage: "./internal/protocol/register",
			Old: "o.reporting.Remove(member)", New: "",
		},
		{
			Name: "lookup-waits-behind-an-upload", File: "internal/rpc/peer.go", IsBeyondSeeds: true,
			Test: "TestSmallReadOvertakesAnUploadOnALiveConnection", TestPackage: "./internal/transport/client",
			Old: "mayOvertake && p.isUploading.Load()", New: "false",
		},
		{
			Name: "lookup-beside-an-upload-is-not-repeated", File: "internal/coordinator/engine/execution.go", IsBeyondSeeds: true,
			Test: "TestReadBesideAnUploadSurvivesANewFirewall",
			Old:  "mayOvertake && (wasUploading", New: "false && (wasUploading",
		},
		{
			Name: "lookup-outlasts-its-message", File: "internal/transport/client/message.go", IsBeyondSeeds: true,
			Test: "TestLookupBehindAnUploadTakesAConnectionWhenItsMessageExpires", TestPackage: "./internal/transport/client",
			Old: "m.attempt.IsBehindUpload &&", New: "false &&",
		},
		{
			Name: "small-value-ends-every-wait", File: "internal/rpc/downlink.go", IsBeyondSeeds: true,
			Test: "TestSmallValueDoesNotEndTheWaitBehindALargeDownload", TestPackage: "./internal/rpc",
			Old: "valueBytes > wire.MaxSmallValueBytes", New: "valueBytes >= minDownloadBytes",
		},
		{
			Name: "later-download-postpones-a-request", File: "internal/rpc/downlink.go", IsBeyondSeeds: true,
			Test: "TestLaterDownloadsDoNotHideADeadConnection", TestPackage: "./internal/rpc",
			Old: "valueBytes > wire.MaxSmallValueBytes", New: "false",
		},
		{
			Name: "large-download-postpones-every-request", File: "internal/rpc/downlink.go", IsBeyondSeeds: true,
			Test: "TestLargeDownloadPostponesNoSmallRequest", TestPackage: "./internal/rpc",
			Old: "int(replyLimit) > maxSmallReplyBytes", New: "true",
		},
		{
			Name: "query-overtakes-an-upload", File: "internal/coordinator/engine/execution.go", IsBeyondSeeds: true,
			Test: "TestWriteBehindAnUploadUsesNoDatagram",
			Old:  " && j.writeOptions == nil", New: "",
		},
		{
			Name: "loss-behind-an-upload-limits-datagrams", File: "internal/transport/client/repeat.go", IsBeyondSeeds: true,
			Test: "TestLossBehindAnUploadKeepsTheSizeLimit", TestPackage: "./internal/transport/client",
			Old: " || m.attempt.IsBehindUpload", New: "",
		},
		{
			Name: "later-retransmission-is-not-noticed", File: "internal/transport/client/upload.go", IsBeyondSeeds: true,
			Test: "TestSlowUploadIsAbortedOnlyIfItsServerIsReachable", TestPackage: "./internal/transport/client",
			Old: "t.backoffTimeout.Swap(timeout) != timeout", New: "timeout == 0",
		},
		{
			Name: "close-waits-for-a-blocked-save", File: "internal/coordinator/coordinator.go", IsBeyondSeeds: true,
			Test: "TestBlockedSaveOutlastsNoCall", TestPackage: "./internal/coordinator",
			Old: "case <-ctx.Done():", New: "case <-context.Background().Done():",
		},
	})
}
