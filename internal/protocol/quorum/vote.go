package quorum

// VoteThresholds are the reply counts of the vote on a map, in which each site has one voter (docs/map-vote.md).
type VoteThresholds struct {
	Faults   int // B: voters that may lie or lose a vote unnoticed
	Decision int // D: any two such sets share B+1 voters
	// Complete voters share B with every decision, so one of them reports it if at most B-1 lie.
	Complete int
	// Refutation is the number of complete voters that must lack a proposal to prove that it is not decided.
	Refutation int
}

// sitesPerFaultyVoter makes VoteThresholds.Faults grow with a large cluster.
const sitesPerFaultyVoter = 30

// GetVoteThresholds requires that voterCount is at least GroupSize.
func (t Thresholds) GetVoteThresholds(voterCount int) VoteThresholds {
	faults := max(t.Vouch, voterCount/sitesPerFaultyVoter)
	// Three fifths let a vote succeed while 40% of the sites are down.
	decision := max((voterCount+faults)/2+1, 3*voterCount/5)
	// The vote must tolerate as many silent servers as a group does.
	decision = min(decision, voterCount-(t.GroupSize-t.WriteQuorum))
	faults = min(faults, 2*decision-voterCount-1)
	return VoteThresholds{
		Faults:     faults,
		Decision:   decision,
		Complete:   voterCount - decision + max(faults, 1),
		Refutation: voterCount - decision + faults + 1,
	}
}
