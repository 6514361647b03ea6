package quorum

import "testing"

func TestVoteThresholdsOfTheDefaultGroup(t *testing.T) {
	thresholds, _ := NewThresholds(2, 10)
	for voterCount, expected := range map[int]VoteThresholds{10: {3, 7, 6, 7}, 60: {3, 36, 27, 28}, 240: {8, 144, 104, 105}} {
		if actual := thresholds.GetVoteThresholds(voterCount); actual != expected {
			t.Errorf("%d voters have the thresholds %+v, expected %+v", voterCount, actual, expected)
		}
	}
}

func TestVoteQuorumsIntersectAndNeedNoMoreThanAWriteQuorum(t *testing.T) {
	for faults := range (MaxGroupSize-1)/4 + 1 {
		for groupSize := 4*faults + 1; groupSize <= MaxGroupSize; groupSize++ {
			group, _ := NewThresholds(faults, groupSize)
			for voterCount := groupSize; voterCount <= 1000; voterCount++ {
				vote := group.GetVoteThresholds(voterCount)
				isSafe := 2*vote.Decision-voterCount > vote.Faults && vote.Complete+vote.Decision-voterCount > faults
				isLive := voterCount-vote.Decision >= groupSize-group.WriteQuorum && vote.Complete <= vote.Decision
				if !isSafe || !isLive {
					t.Fatalf("b=%d, n=%d and %d voters have the thresholds %+v", faults, groupSize, voterCount, vote)
				}
			}
		}
	}
}
