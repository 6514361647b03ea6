package inlinemap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestMapEqualsAGoMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var actual Map[int, int]
	expected := map[int]int{}
	for step := range 10_000 {
		switch key := random.IntN(4); random.IntN(5) {
		case 0, 1:
			actual.Set(key, step)
			expected[key] = step
		case 2, 3:
			actual.Delete(key)
			delete(expected, key)
		default:
			for listed := range actual.All {
				if listed >= key {
					actual.Delete(listed)
				}
			}
			maps.DeleteFunc(expected, func(listed, _ int) bool { return listed >= key })
		}
		if listed := maps.Collect(actual.All); !maps.Equal(listed, expected) || actual.Len() != len(expected) {
			t.Fatalf("step %d: the map has %v and the length %d, expected %v", step, listed, actual.Len(), expected)
		}
		for key := range 4 {
			if actual.Get(key) != expected[key] {
				t.Fatalf("step %d: key %d has the value %d, expected %d", step, key, actual.Get(key), expected[key])
			}
		}
	}
}
