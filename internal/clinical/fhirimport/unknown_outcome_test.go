package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestWritesWithUnknownOutcomesAreCountedOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// Each element says whether one more attempt of each list's write takes effect.
	for _, attempts := range [][]bool{{true}, {false}, {true, true}, {true, false}, {false, true}} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy")))
		attemptCounts := map[string]int{}
		c.Memory.InterceptWrite = func(key string, write func() error) error {
			if bulk.IsStateKey(key) || attemptCounts[key] == len(attempts) {
				return write()
			}
			if attempts[attemptCounts[key]] {
				requireNoError(t, write())
			}
			attemptCounts[key]++
			return register.ErrOutcomeUnknown
		}
		next := c.newImport("north", formatAllergy("b", 0, "egg"), formatAllergy("c", 1, "dust")).markComplete()
		next.Concurrency = 1
		result, _, err := c.runImport(t.Context(), next)
		c.CheckCounts(result.Counts, err, bulk.Counts{Stored: 2})
		if entries := result.Entries; entries.Added != 1 || entries.Updated != 1 || entries.Removed != 1 {
			t.Errorf("attempts %v: entries = %+v, expected one of each action", attempts, entries)
		}
		c.CheckLists("egg", "dust")
	}
}
