package history

import (
	"fmt"
	"slices"
)

// joinChains appends the zone of each conditional write to the zone of the value that it replaced,
// because the two are adjacent in any linearization. It drops a conditional write of unknown outcome
// that nobody read, which need not have taken effect. It modifies initialZones, and returns the other zones.
func joinChains(initialZones, zones []zone) ([]zone, error) {
	var successors map[ValueID][]access
	for _, z := range zones {
		write := z.accesses[0]
		if !write.isConditional || write.end == unbounded && len(z.accesses) == 1 {
			continue
		}
		if other, isReplaced := successors[write.found]; isReplaced {
			return nil, fmt.Errorf("%v and %v both replaced %016x", other[0], write, write.found)
		}
		if successors == nil {
			successors = map[ValueID][]access{}
		}
		successors[write.found] = z.accesses
	}
	zones = slices.DeleteFunc(zones, func(z zone) bool { return z.accesses[0].isConditional })
	for _, list := range [][]zone{initialZones, zones} {
		for index := 0; index < len(list) && len(successors) > 0; index++ {
			chain := slices.Clip(list[index].accesses)
			for last := chain[0].value; successors[last] != nil; last = chain[len(chain)-1].value {
				chain = append(chain, successors[last]...)
				delete(successors, last)
			}
			list[index] = newZone(chain)
		}
	}
	if len(successors) > 0 {
		return nil, fmt.Errorf("%d conditional writes replaced each other in a cycle", len(successors))
	}
	return zones, nil
}
