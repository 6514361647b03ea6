package envelope

import (
	"testing"
)

// s3erase-3: cluster reconcile saves each merge, also if it then fails, and activates the last key.
func TestRepeatedMergeFollowsACorrectedNewerKey(t *testing.T) {
	commonID, olderID, newerID := KeyID{10}, KeyID{11}, KeyID{12}
	own := &Secrets{ValueKeys: []ValueKey{{ID: commonID}, {ID: olderID}}}
	other := &Secrets{ValueKeys: []ValueKey{{ID: commonID}, {ID: newerID}}}
	if err := own.MergeForkedValueKeys(other, olderID); err != nil {
		t.Fatal(err)
	}
	err := own.MergeForkedValueKeys(other, newerID)
	if keyIDs := own.ListValueKeyIDs(); err == nil && keyIDs[len(keyIDs)-1] != newerID {
		t.Errorf("the keys are %v, expected a refusal or %v as the last", keyIDs, newerID)
	}
}
