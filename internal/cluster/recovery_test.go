package cluster

import "testing"

func TestMergedForkKeepsOnlySuspensionsThatNoMapHasEnded(t *testing.T) {
	resumed := Recovery{RecoveredEpoch: 3, ResumedEpoch: 4}
	for name, c := range map[string]struct {
		first, second Recovery
		isSuspended   bool
	}{
		"ended":   {resumed, Recovery{RecoveredEpoch: 3, SuspendedPartitions: []byte{1}}, false},
		"renewed": {resumed, Recovery{RecoveredEpoch: 4, SuspendedPartitions: []byte{1}}, true},
		"begun":   {resumed, Recovery{RecoveredEpoch: 3, ResumedEpoch: 4, SuspendedPartitions: []byte{1}}, true},
	} {
		for _, pair := range [][2]Recovery{{c.first, c.second}, {c.second, c.first}} {
			if pair[0].mergeFork(&pair[1]); pair[0].IsPartitionSuspended(0) != c.isSuspended {
				t.Errorf("%s: the merged state is %+v, expected a suspension: %t", name, pair[0], c.isSuspended)
			}
		}
	}
}
