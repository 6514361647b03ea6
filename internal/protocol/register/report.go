package register

import (
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxUnvouchedSteps bounds a search that Byzantine members alone could prolong with long lists.
const maxUnvouchedSteps = 1024

// report is one member's latest Read reply.
type report struct {
	request   sentRequest
	state     wire.State
	committed wire.Version
	pending   []wire.Version // ascending, above committed
}

func (r *report) lists(version wire.Version) bool {
	return version == r.committed || (!version.IsZero() && r.findListed(version) == version)
}

func (r *report) getHighest() wire.Version {
	if len(r.pending) == 0 {
		return r.committed
	}
	return r.pending[len(r.pending)-1]
}

// findListed returns the highest version at or below bound that the report lists, or the zero version.
func (r *report) findListed(bound wire.Version) wire.Version {
	if highest := r.getHighest(); !bound.Less(highest) {
		return highest
	}
	index, isFound := slices.BinarySearchFunc(r.pending, bound, wire.Version.Compare)
	switch {
	case isFound:
		return bound
	case index > 0:
		return r.pending[index-1]
	case bound.Less(r.committed):
		return wire.Version{}
	}
	return r.committed
}

// findUnexcluded returns the highest version at or below bound that the report does not exclude.
// A report excludes the versions above committed that it does not list.
func (r *report) findUnexcluded(bound wire.Version) wire.Version {
	if bound.Less(r.committed) {
		return bound
	}
	return r.findListed(bound)
}

// findHighestShared returns the highest version at or below bound for which find, applied to the
// reports of at least matchCount members, returns that version itself. After maxSteps it returns
// an upper bound on that version.
//
// Each step jumps to the matchCount-th highest of the members' own answers. With
// matchCount above b, the steps therefore depend only on the lists of correct members.
func (r *Read) findHighestShared(members quorum.Set, matchCount int, bound wire.Version, maxSteps int, find func(*report, wire.Version) wire.Version) wire.Version {
	for range maxSteps {
		r.sortBuffer = r.sortBuffer[:0]
		for member := range members.All {
			r.sortBuffer = append(r.sortBuffer, find(&r.reports[member], bound))
		}
		slices.SortFunc(r.sortBuffer, wire.Version.Compare)
		bound = r.sortBuffer[len(r.sortBuffer)-matchCount]
		if bound == r.sortBuffer[len(r.sortBuffer)-1] {
			break // matchCount answers equal bound
		}
	}
	return bound
}

// findFreshnessBound returns a version above which exclusionCount of sources exclude every
// version, normally the lowest one. isFound is false if there are too few sources.
func (r *Read) findFreshnessBound(sources quorum.Set, exclusionCount int) (bound wire.Version, isFound bool) {
	objectorCount := sources.Len() - exclusionCount + 1
	if objectorCount < 1 {
		return wire.MaxVersion, false
	}
	maxSteps := math.MaxInt
	if objectorCount <= r.group.Thresholds.Faults {
		maxSteps = maxUnvouchedSteps
	}
	return r.findHighestShared(sources, objectorCount, wire.MaxVersion, maxSteps, (*report).findUnexcluded), true
}

// findVouched returns the highest version at or below bound that b+1 reports list, or the zero version.
func (r *Read) findVouched(bound wire.Version) wire.Version {
	return r.findHighestShared(r.reported, r.group.Thresholds.Vouch, bound, math.MaxInt, (*report).findListed)
}
