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
			Old: "IsLookup(request.Kind) && p.isUploading.Load()", New: "false",
		},
		{
			Name: "lookup-beside-an-upload-is-not-repeated", File: "internal/coordinator/engine/execution.go", IsBeyondSeeds: true,
			Test: "TestReadBesideAnUploadSurvivesANewFirewall",
			Old:  "rpc.IsLookup(request.Kind) && (wasUploading", New: "false && (wasUploading",
		},
		{
			Name: "lookup-outlasts-its-message", File: "internal/transport/client/message.go", IsBeyondSeeds: true,
			Test: "TestLookupBehindAnUploadTakesAConnectionWhenItsMessageExpires", TestPackage: "./internal/transport/client",
			Old: "m.attempt.IsBehindUpload &&", New: "false &&",
		},
		{
			Name: "liars-value-ends-every-wait", File: "internal/rpc/downlink.go", IsBeyondSeeds: true,
			Test: "TestLiarsValueDoesNotEndTheWaitBehindAnEarlierDownload", TestPackage: "./internal/rpc",
			Old: "source.requestedSince.Load() <= int64(dueAt)", New: "false",
		},
		{
			Name: "later-download-postpones-a-request", File: "internal/rpc/downlink.go", IsBeyondSeeds: true,
			Test: "TestLaterDownloadsDoNotHideADeadConnection", TestPackage: "./internal/rpc",
			Old: "source.requestedSince.Load() <= int64(dueAt)", New: "true",
		},
		{
			Name: "close-waits-for-a-blocked-save", File: "internal/coordinator/coordinator.go", IsBeyondSeeds: true,
			Test: "TestBlockedSaveOutlastsNoCall", TestPackage: "./internal/coordinator",
			Old: "case <-ctx.Done():", New: "case <-context.Background().Done():",
		},
	})
}
