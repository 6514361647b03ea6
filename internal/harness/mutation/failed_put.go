package mutation

// These mutations let a failed blind write erase later edits. The histories stay linearizable, so no seed shows them.
func init() {
	addMutations([]Mutation{
		{
			Name: "agent-completes-an-overtaken-put", File: "internal/repair/abandoned.go", Old: "editHolderCount >= thresholds.Vouch", New: "editHolderCount < 0",
			Test: "TestAgentDoesNotCompleteAFailedPutOverLaterEdits", IsBeyondSeeds: true,
		},
		{
			Name: "reader-completes-an-overtaken-put", File: "internal/protocol/register/read_requests.go", Old: " && !r.awaitsExclusions(verified)", New: "",
			Test: "TestReaderDoesNotCompleteAFailedPutThatTheLastRepliesExclude", IsBeyondSeeds: true,
		},
		{
			Name: "reader-completes-a-put-without-a-quorum", File: "internal/protocol/register/failed_put.go", Old: "return r.reported.Len() < r.thresholds.WriteQuorum", New: "return false",
			Test: "TestSlowReadDoesNotCompleteAFailedPutOverAnEdit", IsBeyondSeeds: true,
		},
		{
			Name: "reader-completes-a-put-at-its-hedge", File: "internal/protocol/register/failed_put.go", Old: "if err == nil &&", New: "if !r.isHedged && err == nil &&",
			Test: "TestSlowReadDoesNotCompleteAFailedPutOverAnEdit", IsBeyondSeeds: true,
		},
		{
			Name: "edit-completes-an-overtaken-put", File: "internal/protocol/register/failed_put.go", Old: " && !r.replacesEdit(c)", New: "",
			Test: "TestEditDoesNotCompleteAFailedPutThatAnEarlierEditHasPassed", IsBeyondSeeds: true,
		},
		{
			Name: "edit-passes-a-vouched-put", File: "internal/protocol/register/sources.go", Old: "r.raiseBoundOfBase(bound)", New: "bound",
			Test: "TestEditCompletesAFailedPutThatItCanSee", IsBeyondSeeds: true,
		},
	})
}
