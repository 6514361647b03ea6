package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// zone is one value's write and the reads that returned it. They are adjacent in any
// linearization, so a history is linearizable if and only if its zones can be ordered
// (Gibbons and Korach, "Testing Shared Memories", 1997).
type zone struct {
	accesses    []access // the write first, then the reads by start
	firstToEnd  access
	lastToStart access
}

// getLowerBound returns the time from which the register must, or may, hold the zone's value.
func (z *zone) getLowerBound() time.Duration { return min(z.firstToEnd.end, z.lastToStart.start) }

func newZone(accesses []access) zone {
	return zone{
		accesses:    accesses,
		firstToEnd:  slices.MinFunc(accesses, func(a, b access) int { return cmp.Compare(a.end, b.end) }),
		lastToStart: slices.MaxFunc(accesses, func(a, b access) int { return cmp.Compare(a.start, b.start) }),
	}
}

// sortIntoLinearization sorts one key's accesses into a linearization in O(n log n), and returns that
// and the key's initial value, or describes why no linearization exists.
func sortIntoLinearization(accesses []access, mayBeInitial func(ValueID) bool) ([]access, ValueID, error) {
	initialZones, zones, err := splitIntoZones(slices.Clone(accesses), mayBeInitial)
	if err == nil {
		zones, err = joinChains(initialZones, zones)
	}
	if err != nil {
		return nil, 0, err
	}
	initial := Absent
	if len(initialZones) > 1 {
		return nil, 0, fmt.Errorf("%v and %v return different initial values", initialZones[0].accesses[0], initialZones[1].accesses[0])
	} else if len(initialZones) == 1 {
		initial = initialZones[0].accesses[0].value
	}
	slices.SortFunc(zones, func(a, b zone) int {
		return cmp.Or(cmp.Compare(a.getLowerBound(), b.getLowerBound()), cmp.Compare(a.lastToStart.start, b.lastToStart.start))
	})
	ordered, latest := accesses[:0], access{start: -unbounded}
	for _, current := range append(initialZones, zones...) {
		if current.firstToEnd.end < latest.start {
			return nil, 0, fmt.Errorf("%v is stale: it started after the %v, which follows its value", latest, current.firstToEnd)
		}
		if current.lastToStart.start > latest.start {
			latest = current.lastToStart
		}
		ordered = append(ordered, current.accesses...)
	}
	return ordered, initial, nil
}

// splitIntoZones returns the zones without a write and those with one. It reorders accesses.
func splitIntoZones(accesses []access, mayBeInitial func(ValueID) bool) (initialZones, zones []zone, err error) {
	if index := slices.IndexFunc(accesses, func(a access) bool { return a.isCorrupt }); index >= 0 {
		return nil, nil, fmt.Errorf("%v returned bytes that no client wrote", accesses[index])
	}
	slices.SortFunc(accesses, func(a, b access) int {
		return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(b.kind, a.kind), cmp.Compare(a.start, b.start))
	})
	for len(accesses) > 0 {
		first, length := accesses[0], 1
		for length < len(accesses) && accesses[length].value == first.value {
			length++
		}
		current := newZone(accesses[:length])
		switch {
		case first.kind == Read && !mayBeInitial(first.value):
			return nil, nil, fmt.Errorf("%v returned a value that is neither written nor initial", first)
		case first.kind == Read:
			initialZones = append(initialZones, current)
		case length > 1 && accesses[1].kind == Write:
			return nil, nil, fmt.Errorf("%v and %v have the same value, expected unique values", first, accesses[1])
		case current.firstToEnd.end < first.start:
			return nil, nil, fmt.Errorf("%v ended before the %v started", current.firstToEnd, first)
		default:
			zones = append(zones, current)
		}
		accesses = accesses[length:]
	}
	return initialZones, zones, nil
}
