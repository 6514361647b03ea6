package merge

import "time"

// Presence says whether a resource belongs in a list, and if not, why.
type Presence uint8

// The values of Presence.
const (
	NeverSeen Presence = iota
	Omitted            // a complete export lacked the resource
	Deleted            // a file of deletions named it
	Moved              // it belongs to other patients, or to none
	Present
)

// SourceState is the newest known state of a resource in its source. Times are Unix microseconds.
type SourceState struct {
	Presence   Presence
	UpdatedAt  int64 // meta.lastUpdated, or 0; of a Deleted resource, a time at which it was gone
	ExportedAt int64 // the Time of the last Export that showed this state
}

// SelectNewerState combines the states of one resource in two lists. They differ if it has moved, or if an import was interrupted.
func SelectNewerState(a, b SourceState) SourceState {
	if a.ExportedAt > b.ExportedAt || a.ExportedAt == b.ExportedAt && a.Presence > b.Presence {
		return a
	}
	return b
}

// Export places the files of one import in the history of their source.
type Export struct {
	// Time orders the exports of a source. Unless IsExact, it is the order of their first imports.
	Time int64
	// MinTime is the earliest time at which the export can have been made: its highest
	// meta.lastUpdated. It is Time if IsExact or if no resource has that member.
	MinTime  int64
	IsExact  bool  // the operator gave Time
	IsReplay bool  // the same files were imported before, and other files since
	Now      int64 // the importer's clock
}

// Order is the result of comparing what an export says about a resource with its SourceState.
type Order uint8

// The values of Order.
const (
	Newer     Order = iota // or equal; the export's state applies
	Older                  // the export's state is ignored
	Unordered              // the export seems to be older, but that is not certain, so a difference is a conflict
)

// maxPlausibleLead is how far ahead of the clock a time can be and still make other exports
// Older. Beyond it they are Unordered, so that a mistyped year cannot silently freeze a resource.
const maxPlausibleLead = 365 * 24 * time.Hour

func (e Export) orderOlder(isCertain bool, knownTime int64) Order {
	if isCertain && knownTime <= e.Now+maxPlausibleLead.Microseconds() {
		return Older
	}
	return Unordered
}

// OrderResource orders a resource of e that was updated at updatedAt, which may be 0.
// lastComplete is the newest complete export of the resource's type, or zero.
func (e Export) OrderResource(updatedAt int64, known SourceState, lastComplete Export) Order {
	isDated := updatedAt != 0
	switch {
	case e.IsExact && known.Presence < Moved:
	case isDated && updatedAt < known.UpdatedAt:
		return e.orderOlder(true, known.UpdatedAt)
	case isDated && updatedAt == known.UpdatedAt && known.Presence == Deleted:
		return e.orderOlder(true, known.UpdatedAt) // a resource that is created again gets a new time
	case known.UpdatedAt != 0 && updatedAt > known.UpdatedAt && known.Presence >= Moved:
		return Newer
	case known.Presence >= Moved:
		return e.orderByTime(known.ExportedAt)
	case isDated && e.MinTime < lastComplete.MinTime:
		// A later export can consist of old resources, such as those of a patient who joined a group.
		return e.orderOlder(e.IsReplay, lastComplete.MinTime)
	case isDated && known.Presence == Omitted && e.MinTime < known.ExportedAt:
		return Unordered
	}
	return e.orderByTime(max(known.ExportedAt, lastComplete.Time))
}

// OrderDeletion orders a deletion in e that happened at deletedAt, which may be 0.
func (e Export) OrderDeletion(deletedAt int64, known SourceState) Order {
	if deletedAt != 0 && deletedAt < known.UpdatedAt {
		return e.orderOlder(true, known.UpdatedAt)
	}
	return e.orderRemoval(known)
}

// OrderOmission orders the absence of a resource from e, which is complete.
func (e Export) OrderOmission(known SourceState) Order {
	if known.Presence >= Moved && e.MinTime < known.UpdatedAt {
		// Either e is older than the resource, or the source has removed its newest resource.
		return e.orderOlder(e.IsExact || e.IsReplay, known.UpdatedAt)
	}
	return e.orderRemoval(known)
}

func (e Export) orderRemoval(known SourceState) Order {
	if !e.IsExact && known.UpdatedAt != 0 && known.UpdatedAt < e.MinTime {
		return Newer // the resource was gone at a time after its last known update
	}
	return e.orderByTime(known.ExportedAt)
}

func (e Export) orderByTime(knownTime int64) Order {
	if e.Time >= knownTime {
		return Newer
	}
	return e.orderOlder(e.IsExact, knownTime)
}
