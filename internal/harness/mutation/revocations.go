package mutation

// Random seeds have no forked or large revocation list, so only tests catch these flaws.
func init() {
	const (
		mergeFile           = "internal/cluster/revocations_merge.go"
		provisionPath       = "internal/admin/provision"
		unknownCertificates = "TestRevocationCoversCertificatesThatTheDirectoryLacks"
	)
	addMutations([]Mutation{{
		Name: "count-revocation-versions", File: mergeFile, IsBeyondSeeds: true,
		Test: "TestExchangesConvergeOnTheUnionOfForkedLists", TestPackage: "./internal/cluster",
		Old: "max(sum, previousVersion+1)", New: "previousVersion + 1",
	}, {
		Name: "poll-ends-within-a-round-trip", File: "internal/coordinator/engine/exchange.go", IsBeyondSeeds: true,
		Test: "TestPollBringsALargeRevocationListToADistantClient",
		Old:  " + 2*e.GetPeer(description).Health().GetTimeout()", New: "",
	}})
	for _, mutation := range []Mutation{
		{
			Name: "server-replaces-revocations", File: "internal/protocol/replica/membership.go", Test: "TestServerKeepsTheUnionOfForkedLists",
			Old: "next = r.Revocations().Merge(next); next == r.Revocations()", New: "next.Version <= r.Revocations().GetVersion()",
		},
		{
			Name: "ignore-revoked-keys", File: "internal/cluster/revocations.go", Test: unknownCertificates,
			Old: "r.IsKeyRevoked(identity.KeyHash)", New: "false",
		},
		{
			Name: "ignore-revoked-ids", File: "internal/cluster/revocations.go", Test: unknownCertificates,
			Old: "hasCutoff &&", New: "false && hasCutoff &&",
		},
		{
			Name: "cookie-without-key-hash", File: "internal/transport/datagram/cookie.go", Test: unknownCertificates,
			Old: "client.KeyHash != (pki.KeyHash{})", New: "false",
		},
		{
			Name: "renewal-escapes-cutoff", File: "internal/pki/authority.go", Test: "TestRenewalDoesNotEscapeARevocation",
			Old: "previous.NotBefore.Add(clockSkewAllowance), now", New: "now, now",
		},
		{
			Name: "staged-list-raises-its-version", File: "internal/cluster/store_revocations.go", Test: "TestListThatIsSignedWithoutServersReplacesNoOther",
			Old: "key, false)", New: "key, true)",
		},
		{
			Name: "merged-list-is-not-sent", File: provisionPath + "/distribute.go", Test: "TestRevocationThatStartsInAnOutageLeavesOneDocument",
			Old: "offered != nil && !bytes.Equal", New: "false && !bytes.Equal",
		},
		{
			Name: "empty-server-confirms-the-map", File: provisionPath + "/distribute.go", Test: "TestEmptiedServersConfirmNoMap",
			Old: "result.stateErr = errEmptyServer", New: "",
		},
		{
			Name: "minority-raises-the-version", File: provisionPath + "/distribute.go", Test: "TestMinorityOfServersRaisesNoListVersion",
			Old: "round.requireCurrentState() == nil", New: "result.err == nil",
		},
		{
			Name: "staged-list-does-not-spread", File: "internal/cluster/revocations.go", Test: "TestAgentSpreadsARevocationThatOneServerHasStored",
			Old: "max(r.Version, r.entryVersion)", New: "r.Version",
		},
		{
			Name: "quorum-confirms-an-unactivated-map", File: provisionPath + "/distribute.go", Test: "TestEmptiedServersConfirmNoUnactivatedMap",
			Old: "round.clusterMap.GroupSize,", New: "round.clusterMap.GroupSize-1,",
		},
		{
			Name: "check-only-the-active-value-key", File: provisionPath + "/secrets.go", Test: "TestSecretsNeedEveryKeyThatWasActive",
			Old: "i.store.Map().ListValueKeyIDs()...", New: "i.store.Map().ValueKeyID",
		},
	} {
		mutation.TestPackage, mutation.IsBeyondSeeds = "./"+provisionPath, true
		addMutations([]Mutation{mutation})
	}
}
