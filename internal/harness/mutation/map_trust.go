package mutation

import "cmp"

// The simulator's clients confirm no map, so only tests catch these flaws.
func init() {
	const directory = "internal/coordinator/"
	for _, mutation := range []Mutation{
		{
			Name: "majority-confirms-an-untrusted-map", File: directory + "confirmation.go", Test: "TestMajorityRenewsOnlyATrustedMap",
			Old: "!isTrusted && !c.options.IsForRepair", New: "false",
		},
		{Name: "trust-without-a-write-quorum", File: directory + "trust.go", Old: "surplus >= 0", New: "surplus >= -1"},
		{Name: "write-quorum-overtakes-the-agents", File: directory + "trust.go", Old: "clock.Now() >= a.agentDeadline", New: "true"},
		{Name: "agent-vouches-for-an-untrusted-map", File: directory + "agents.go", Old: "confirmation.trustedUntil", New: "confirmation.expiresAt"},
	} {
		mutation.Test, mutation.TestPackage, mutation.IsBeyondSeeds = cmp.Or(mutation.Test, "TestRetiredServersConfirmNoMap"), "./internal/coordinator", true
		addMutations([]Mutation{mutation})
	}
}
