package quorum

import (
	"slices"
	"testing"
)

func TestThresholdValues(t *testing.T) {
	for _, expected := range []Thresholds{{0, 1, 1, 1, 1}, {1, 5, 4, 2, 3}, {2, 9, 7, 3, 5}, {2, 11, 8, 3, 6}, {3, 13, 10, 4, 7}} {
		if actual, err := NewThresholds(expected.Faults, expected.GroupSize); err != nil || actual != expected {
			t.Errorf("thresholds are %+v, %v; expected %+v", actual, err, expected)
		}
	}
	for _, invalid := range [][2]int{{-1, 9}, {2, 8}, {2, 65}, {16, 64}, {0, 0}} {
		if _, err := NewThresholds(invalid[0], invalid[1]); err == nil {
			t.Errorf("faults=%d with group size %d was accepted", invalid[0], invalid[1])
		}
	}
}

func TestThresholdsAreMinimalAndAvailable(t *testing.T) {
	for b := range 16 {
		for n := 4*b + 1; n <= MaxGroupSize; n++ {
			thresholds, err := NewThresholds(b, n)
			if err != nil {
				t.Fatal(err)
			}
			q, x := thresholds.WriteQuorum, thresholds.Exclusion
			if overlap := 2*q - n; overlap < 2*b+1 || overlap-2 >= 2*b+1 {
				t.Errorf("b=%d n=%d: two write quorums share %d members, expected the least number from %d", b, n, overlap, 2*b+1)
			}
			if expected := b == 1 && n%2 == 1; thresholds.CanStall() != expected {
				t.Errorf("b=%d n=%d: CanStall is %t, expected %t", b, n, !expected, expected)
			}
			if x+q-n != b+1 || q > n-b || x+b > q {
				t.Errorf("b=%d n=%d: q=%d x=%d violate intersection or availability", b, n, q, x)
			}
		}
	}
}

func TestSetCountsEachMemberOnce(t *testing.T) {
	var set Set
	for _, member := range []int{63, 0, 5, 5, 9} {
		set.Add(member)
	}
	set.Remove(9)
	if members := slices.Collect(set.All); !slices.Equal(members, []int{0, 5, 63}) || set.Len() != 3 || set.Contains(9) {
		t.Errorf("members are %v, expected [0 5 63]", members)
	}
}
