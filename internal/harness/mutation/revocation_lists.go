package mutation

// The simulator revokes nothing and confirms no map, so only tests catch these flaws.
func init() {
	const directory = "internal/admin/provision"
	for _, mutation := range []Mutation{
		{
			Name: "full-list-blocks-a-quarantine", File: directory + "/revocation_entries.go", Test: "TestFullListStillRevokesSites",
			Old: "case hasOnlySites:", New: "case false:",
		},
		{
			Name: "compressed-list-omits-every-serial", File: directory + "/revocation_entries.go", Test: "TestCompressedListHoldsThreeFleets",
			Old: "isCompressed && hasCutoff", New: "isCompressed",
		},
		{
			Name: "administrator-transfers-whole-lists", File: directory + "/list_exchange.go", Test: "TestExchangeTransfersOnlyNewEntries",
			Old: "if list.HasContentVersion()", New: "if false",
		},
		{
			Name: "any-version-identifies-a-list", File: "internal/cluster/revocations_delta.go", Test: "TestVersionOfThePreviousReleaseIdentifiesNoList",
			Old: " && r.Version <= r.entryVersion+2", New: "",
		},
		{
			Name: "quarantine-revokes-only-once", File: "cmd/maskstore/cluster.go", Test: "TestQuarantineRepeatsARevocationThatItSignedInAnOutage",
			Old: "if report.IsFinal()", New: "if report.Version > 0",
		},
		{
			Name: "revoked-site-is-unknown", File: directory + "/revoke.go", Test: "TestQuarantineIsRepeatableWithoutTheSitesCertificates",
			Old: "range list.Sites", New: "range list.Sites[:0]",
		},
		{
			Name: "list-is-compressed-beside-the-previous-release", File: directory + "/revoke.go", Test: "TestCompressionIsRefusedBesideThePreviousRelease",
			Old: "if !result.supportsCompression &&", New: "if result.err != nil &&",
		},
		{
			Name: "list-is-compressed-beside-a-silent-server", File: directory + "/revoke.go", Test: "TestCompressionIsRefusedBesideAStoppedServer",
			Old: "if !result.supportsCompression &&", New: "if !result.supportsCompression && result.err == nil &&",
		},
		{
			Name: "list-is-compressed-beside-a-previous-agent", File: directory + "/revoke.go", Test: "TestCompressionIsRefusedBesideAnAgentOfThePreviousRelease",
			Old: "coordinator.ConfirmationPath", New: `"/v1/report"`,
		},
		{
			Name: "compression-check-ignores-the-timeout", File: directory + "/revoke.go", Test: "TestCompressionWaitsForASlowHost",
			Old: "client, selection, timeout)", New: "client, selection, pullTimeout)",
		},
		{
			Name: "bundle-has-several-lists", File: directory + "/bundle.go", Test: "TestBundleHasOneRevocationDocument",
			Old: "!list.IsSingleDocument()", New: "false",
		},
	} {
		mutation.TestPackage, mutation.IsBeyondSeeds = "./"+directory, true
		addMutations([]Mutation{mutation})
	}
	addMutations([]Mutation{{
		Name: "previous-release-finds-a-union", File: "internal/cluster/revocations_merge.go", IsBeyondSeeds: true,
		Test: "TestPreviousReleaseOpensMetadataWithAUnion", TestPackage: "./internal/protocol/replica",
		Old: "r.getNewestDocument().signed, r.signed", New: "r.signed, nil",
	}, {
		Name: "short-deadline-confirms-for-all-callers", File: "internal/coordinator/trust.go", IsBeyondSeeds: true,
		Test: "TestShortDeadlineShortensOnlyItsOwnWaitForAgents", TestPackage: "./internal/coordinator",
		Old: "if isQuorum(check.hasAnswered)", New: "if a.isCounted = check.hasAnswered; isQuorum(a.isCounted)",
	}, {
		Name: "poll-ignores-a-missing-revocation", File: "internal/repair/remote/exchange.go", IsBeyondSeeds: true,
		Test: "TestPollRefusesARecoveringServerThatLacksARevocation", TestPackage: "./internal/repair/remote",
		Old: "expected.CountMissing(actual); count > 0", New: "expected.CountMissing(actual); count < 0",
	}, {
		Name: "source-with-another-list-counts", File: "internal/repair/catchup.go", IsBeyondSeeds: true,
		Test: "TestAgentThatLacksARevocationActivatesNoServer",
		Old:  "!slices.Contains(heldVersions, revocationVersions[server])", New: "!slices.Contains(heldVersions, revocationVersions[server]) && false",
	}, {
		Name: "missing-revocation-hides-a-position", File: "internal/repair/positions.go", IsBeyondSeeds: true,
		Test: "TestAgentSavesThePositionOfAServerThatLacksARevocation",
		Old:  "if reply == nil {", New: "if pollErr != nil {",
	}, {
		Name: "recover-ignores-an-unmerged-list", File: "internal/repair/remote/exchange.go", IsBeyondSeeds: true,
		Test: "TestRecoverRefusesAListThatItCannotMerge",
		Old:  "list.CountMissing(store.Revocations()) > 0", New: "false",
	}, {
		Name: "settle-ignores-an-unmerged-list", File: "internal/repair/settle.go", IsBeyondSeeds: true,
		Test: "TestSettleRefusesAListThatItCannotMerge",
		Old:  "err != nil && len(failedIDs) == 0", New: "false",
	}, {
		Name: "failed-download-counts-as-no-list", File: "internal/repair/survey_revocations.go", IsBeyondSeeds: true,
		Test: "TestRecoverRefusesAListThatItCannotDownload",
		Old:  "= err == nil, err", New: "= true, err",
	}, {
		Name: "recover-activates-after-a-failed-upload", File: "internal/repair/survey.go", IsBeyondSeeds: true,
		Test: "TestRecoverActivatesNoServerWhoseListUploadFailed",
		Old:  "s.hasStaleList(servers[index].ID)", New: "false",
	}, {
		Name: "recover-omits-the-list-of-a-late-server", File: "internal/repair/recover_partition.go", IsBeyondSeeds: true,
		Test: "TestRecoverDeliversTheListOfALateServer",
		Old:  "version: reply.Control.RevocationVersion", New: "",
	}, {
		Name: "settle-counts-a-server-with-an-unknown-list", File: "internal/repair/settle.go", IsBeyondSeeds: true,
		Test: "TestSettleCountsNoServerWhoseListItCannotDownload",
		Old:  "delete(s.bootIDs, id)", New: "",
	}, {
		Name: "recover-counts-a-batch-without-activations", File: "internal/repair/recover.go", IsBeyondSeeds: true,
		Test: "TestRecoverCountsNoPartitionAfterAFailedLateDownload",
		Old:  "*s = previous", New: "",
	}, {
		Name: "recover-requires-the-list-of-a-revoked-server", File: "internal/repair/recover.go", IsBeyondSeeds: true, BreaksProgress: true,
		Test: "TestRecoverRequiresNoListFromARevokedServer",
		Old:  "GetVersion() != initialVersion", New: "GetVersion() < initialVersion",
	}, {
		Name: "list-download-gets-the-call-timeout", File: "internal/repair/remote/caller.go", IsBeyondSeeds: true, BreaksProgress: true,
		Test: "TestRecoverWaitsForSlowListTransfers",
		Old:  "GetTransferTimeout(cluster.MaxRevocationsBytes)", New: "CallTimeout",
	}, {
		Name: "list-upload-counts-as-small", File: "internal/rpc/peer.go", IsBeyondSeeds: true, BreaksProgress: true,
		Test: "TestLargeRevocationListExtendsTheTimeoutsOfItsUpload", TestPackage: "./internal/rpc",
		Old: "largeBytes = len(request.Control.SignedRevocations)", New: "",
	}, {
		Name: "every-site-sends-a-large-list", File: "internal/coordinator/list_download.go", IsBeyondSeeds: true,
		Test: "TestConfirmationDownloadsALargeListOnce", TestPackage: "./internal/coordinator",
		Old: "if version > list.GetVersion()", New: "if version < list.GetVersion()",
	}, {
		Name: "agent-hides-a-missing-revocation", File: "internal/repair/agent.go", IsBeyondSeeds: true,
		Test: "TestAgentLogsWhyItActivatesNoServer",
		Old:  "watch.status != nil || errors.Is(err, cluster.ErrInvalidUpdate)", New: "watch.status != nil",
	}})
}
