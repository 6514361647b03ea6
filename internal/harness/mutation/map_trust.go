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
		{Name: "write-quorum-overtakes-the-agents", File: directory + "trust.go", Old: "c.waitForAgents(ctx, agentTimeout)", New: "c.waitForAgents(ctx, 0*agentTimeout)"},
		{
			Name: "agents-are-asked-only-before-the-quorum", File: directory + "trust.go", Test: "TestAgentPrecedesRetiredServersWhenTheNetworkReturns",
			Old: "c.waitForAgents(ctx, agentTimeout)", New: "clock.Sleep(ctx, a.startedAt+agentTimeout-clock.Now())",
		},
		{Name: "agent-vouches-for-an-untrusted-map", File: directory + "agents.go", Old: "confirmation.trustedUntil", New: "confirmation.expiresAt"},
		{Name: "group-confirms-without-a-write-quorum", File: directory + "confirmation_rounds.go", Old: "record)) >= 0", New: "record)) >= -1"},
		{
			Name: "one-group-confirms-nothing", File: directory + "confirmation_rounds.go", Test: "TestWriteQuorumOfOneGroupConfirmsOnlyItsRecords",
			Old: "return request.record != nil", New: "return false",
		},
		{
			Name: "agent-is-asked-once-a-minute", File: directory + "trust.go", Test: "TestRestartedAgentIsAskedAgainSoon",
			Old: "elapsed > agentTimeout", New: "false",
		},
		{
			Name: "agents-validity-is-rounded-up", File: directory + "agents.go", Test: "TestTrustFromAnAgentEndsWithTheAgents",
			Old: "min(response.Validity,", New: "min(response.Validity*10000,",
		},
	} {
		mutation.Test, mutation.TestPackage, mutation.IsBeyondSeeds = cmp.Or(mutation.Test, "TestRetiredServersConfirmNoMap"), "./internal/coordinator", true
		addMutations([]Mutation{mutation})
	}
}
