package envelope

import (
	"slices"
	"testing"
	"time"
)

// s2ops-13
func TestNoClockOrdersTheNewKeysOfTwoFiles(t *testing.T) {
	// Each number is a key's ID and its creation time in hours. Key 10 is in both files.
	for _, c := range []struct {
		own, other []byte
		newerID    byte
		expected   []byte // nil for a refusal
	}{
		{[]byte{10, 11}, []byte{10, 12}, 0, nil},
		{[]byte{10, 11}, []byte{10, 12}, 10, nil},
		{[]byte{10, 11}, []byte{10, 12}, 12, []byte{10, 11, 12}},
		{[]byte{10, 11}, []byte{10, 12}, 11, []byte{10, 12, 11}},
		{[]byte{10, 12}, []byte{10, 11}, 11, []byte{10, 12, 11}},
		{[]byte{10, 11, 13}, []byte{10, 12, 14}, 11, []byte{10, 12, 14, 11, 13}},
		{[]byte{10, 5, 4}, []byte{10, 3, 2}, 2, []byte{10, 5, 4, 3, 2}},
		{[]byte{10, 12, 11}, []byte{10, 12}, 0, []byte{10, 12, 11}},
		{[]byte{10}, []byte{10, 3, 2}, 0, []byte{10, 3, 2}},
	} {
		newSecrets := func(ids []byte) *Secrets {
			secrets := &Secrets{}
			for _, id := range ids {
				secrets.ValueKeys = append(secrets.ValueKeys, ValueKey{ID: KeyID{id}, CreatedAt: time.Unix(int64(id)*3600, 0)})
			}
			return secrets
		}
		merged := newSecrets(c.own)
		err := merged.MergeForkedValueKeys(newSecrets(c.other), KeyID{c.newerID})
		if (err != nil) != (c.expected == nil) || err == nil && !slices.Equal(merged.ListValueKeyIDs(), newSecrets(c.expected).ListValueKeyIDs()) {
			t.Errorf("the merge of %+v has the keys %v and the error %v", c, merged.ListValueKeyIDs(), err)
		}
	}
}
