package envelope

import (
	"slices"
	"testing"
	"time"
)

// s2ops-13
func TestMergeOrdersTheNewKeysOfTwoFilesByCreationTime(t *testing.T) {
	// Each number is a key's creation time in hours. The key of hour 10 is in both files.
	for _, c := range []struct{ own, delivered, expected []int }{
		{[]int{10, 11}, []int{10, 12}, []int{10, 11, 12}},
		{[]int{10, 12}, []int{10, 11}, []int{10, 11, 12}},
		{[]int{10, 11, 13}, []int{10, 12, 14}, []int{10, 11, 12, 13, 14}},
		{[]int{10, 11, 12}, []int{10, 11}, []int{10, 11, 12}},
		// A clock that has stepped back does not change the order within a file.
		{[]int{10, 5, 4}, []int{10, 3, 2}, []int{10, 3, 2, 5, 4}},
		{[]int{10, 1}, []int{10, 3, 2}, []int{10, 1, 3, 2}},
	} {
		newSecrets := func(hours []int) *Secrets {
			secrets := &Secrets{}
			for _, hour := range hours {
				secrets.ValueKeys = append(secrets.ValueKeys, ValueKey{ID: KeyID{byte(hour)}, CreatedAt: time.Unix(int64(hour)*3600, 0)})
			}
			return secrets
		}
		merged := newSecrets(c.own)
		if err := merged.mergeValueKeys(newSecrets(c.delivered)); err != nil {
			t.Fatal(err)
		}
		if actual, expected := merged.ListValueKeyIDs(), newSecrets(c.expected).ListValueKeyIDs(); !slices.Equal(actual, expected) {
			t.Errorf("the merge of %v and %v has the keys %v, expected %v", c.own, c.delivered, actual, expected)
		}
	}
}
