package mutation

import "pickett.example/maskstore/internal/harness/simulation"

// Mutation is one deliberate flaw.
type Mutation struct {
	Name string
	// File, relative to the module root, is compiled with its one occurrence of Old replaced by New.
	// If File is empty, Name is a simulation.Mutation.
	File, Old, New string
	// Test, if set, is a scripted test of the simulation that must fail.
	Test string
	// IsBeyondSeeds says that only Test catches the flaw, because another rule masks it in random runs.
	IsBeyondSeeds bool
}

var sourceMutations = []Mutation{
	{
		Name: "commit-claims", File: "internal/protocol/register/candidate.go",
		Old: "o.countClaims(c.version) >= o.group.Thresholds.Vouch", New: "o.countClaims(c.version) >= o.group.Thresholds.Vouch-1",
	},
	{
		Name: "skip-ack-window-in-client", File: "internal/protocol/register/operation.go",
		Old: "o.now-o.windowStart < quorum.AckWindow", New: "o.now-o.windowStart < 1000*quorum.AckWindow",
		Test: "TestAcknowledgementFromBeforeALostDiskDoesNotCompleteAWrite",
	},
	{
		Name: "skip-ack-window-in-agent", File: "internal/repair/catchup.go",
		Old: "= quorum.AckWindow + quorum.AckWindow/10", New: "= quorum.AckWindow / 1000",
		Test: "TestAcknowledgementFromBeforeALostDiskDoesNotCompleteAWrite",
	},
	{
		Name: "catch-up-active-sources", File: "internal/repair/sources.go",
		Old: "t.activeCount >= r.Exclusion ", New: "t.activeCount >= r.Exclusion-1 ",
		Test: "TestRestoredServerIsNotTheFifthSourceOfAWipedOne",
	},
	{
		Name: "catch-up-recovering-sources", File: "internal/repair/sources.go",
		Old: "r.Exclusion+1", New: "r.Exclusion",
		Test: "TestRestoredServerIsNotItsOwnFifthSource",
	},
	{
		Name: "catch-up-read-recovering-sources", File: "internal/protocol/register/sources.go",
		Old: "thresholds.Exclusion+1", New: "thresholds.Exclusion",
	},
	{
		Name: "incomplete-member-is-a-source", File: "internal/protocol/register/sources.go",
		Old: ".state == wire.StateActive", New: ".state != wire.StateRecovering",
		Test: "TestSourceThatLosesItsDiskDuringACatchUpExcludesNothing",
	},
	{
		Name: "incomplete-member-counts-toward-quorum", File: "internal/protocol/register/candidate.go",
		Old: "state != wire.StateIncomplete ||", New: "state <= wire.StateIncomplete ||",
		Test: "TestNewMemberDoesNotCountBeforeTheOldGroupHasTheMap",
	},
	{
		Name: "map-confirmation-quorum", File: "internal/repair/exchange.go",
		Old: "count >= clusterMap.Thresholds().WriteQuorum", New: "count >= clusterMap.Thresholds().WriteQuorum-1",
		Test: "TestNewMemberDoesNotCountBeforeTheOldGroupHasTheMap",
	},
	{
		Name: "map-confirmation-never-expires", File: "internal/repair/exchange.go",
		Old: "s.env.Now() + quorum.AckWindow", New: "s.env.Now() + 1000*quorum.AckWindow",
		Test: "TestConfirmationOfANewMapExpires", IsBeyondSeeds: true,
	},
	{
		Name: "skipped-epoch-is-ignored", File: "internal/protocol/replica/membership.go",
		Old: "next.GetUninterruptedPartitions(r.options.ServerID, current.Epoch)", New: "members; current = next",
		Test: "TestServerThatMissedItsRemovalAndReturnCatchesUp",
	},
	{
		Name: "boot-id-is-ignored", File: "internal/protocol/replica/recovery.go",
		Old: "control.BootID != r.bootID.Load()", New: "false",
		Test: "TestActivateIsIgnoredAfterCorruptionIsFound",
	},
	{
		Name: "store-is-acknowledged-under-a-new-map", File: "internal/protocol/replica/store.go",
		Old: "wire.KindStore, w.mapID,", New: "wire.KindStore, r.Map().ID(),",
		Test: "TestStoreAwaitingFsyncIsNotAcknowledgedUnderANewMap", IsBeyondSeeds: true,
	},
}

// List returns every mutation.
func List() []Mutation {
	var mutations []Mutation
	for _, name := range simulation.Mutations {
		mutations = append(mutations, Mutation{Name: string(name)})
	}
	return append(mutations, sourceMutations...)
}
