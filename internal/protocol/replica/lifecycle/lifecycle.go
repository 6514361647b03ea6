// Package lifecycle is the state machine of one partition on one server. It says whether the partition
// answers clients, whether it is a source for other members, and whether a recovery must read its copies first.
// It has no lock and no I/O. docs/recovery.md gives the reasons for the transitions.
package lifecycle

import "pickett.example/maskstore/internal/protocol/wire"

// Phase says what a server may do with its copies of a partition.
type Phase uint8

// Only Active answers clients. Only Active and Recovering are sources.
const (
	// Outside is the phase of a server that is no member of the partition's group.
	Outside Phase = iota
	// OutsideReturned is Returned for such a server.
	OutsideReturned
	// Incomplete has data that is missing, corrupt or newly assigned.
	Incomplete
	// Returned has undamaged copies, and is incomplete only because the data directory is old.
	Returned
	// Unreadable is incomplete only because of read errors, so an opening without any restores it.
	Unreadable
	// Recovering has all data that its disk had, but that disk may be an old copy.
	Recovering
	// Active has caught up.
	Active

	phaseCount
)

// Copies says whether the partition may hold the last copies of writes, which only a recovery may replace.
type Copies uint8

const (
	// CopiesNone means that the partition had no records at the opening, or that they need no protection any more.
	CopiesNone Copies = iota
	// CopiesUnread means that it had records at the opening, or unreadable data that may have some.
	CopiesUnread
	// CopiesRead means that a recovery has read all copies of a former member. It outlasts a restart.
	CopiesRead
)

// State is the lifecycle of one partition. The zero value is that of a server which has never been a member.
type State struct {
	Phase  Phase
	Copies Copies
	// HadReadErrors covers the time since the opening or the last activation.
	HadReadErrors bool
	// IsReinstatable means that the partition was Recovering until its latest event, which was DiskMarkedReplaced.
	// It does not outlast a restart.
	IsReinstatable bool
}

// Event is a cause of a transition.
type Event uint8

const (
	// Opened follows the replay at the server's start, in a partition of which the server is or was a member.
	Opened Event = iota
	// ReadFailed is a read error, which may end.
	ReadFailed
	// ReadsResumed is an opening that can read the log's tails again, or the replacement of the last unreadable version.
	ReadsResumed
	// DataLost is a loss that only a catch-up or a recovery repairs.
	DataLost
	// Emptied is the deletion of all records.
	Emptied
	// Activated is the end of a catch-up or a recovery.
	Activated
	// DiskMarkedStale is an agent's finding that the data directory is an old copy.
	DiskMarkedStale
	// DiskMarkedReplaced is DiskMarkedStale for a directory that lacks only the writes which its replacement has accepted.
	DiskMarkedReplaced
	// Reinstated is an agent's finding that no replacement in the group has accepted a write.
	Reinstated
	// CopiesConfirmed is a recovery's statement that it has read a former member's copies.
	CopiesConfirmed

	// The remaining events belong to the installation of a map.

	// Joined makes the server a member that may have been outside the group, or has missed a recovery.
	Joined
	// Left removes the server from the group.
	Left
	// EpochSkipped is a map that is not derived from the server's current one.
	EpochSkipped
	// RecoveryInstalled is the first map of a recovery, which may drop the versions that are unreadable now.
	RecoveryInstalled
	// RecoveryMissed is such a map on a complete directory that took no part in the recovery.
	RecoveryMissed
	// ConfirmationExpired is a map after which a former member's copies need another recovery.
	ConfirmationExpired

	eventCount
)

// transitions has the changes of the Phase. Any other combination keeps it.
var transitions = [eventCount]map[Phase]Phase{
	ReadFailed:        {Recovering: Unreadable, Active: Unreadable},
	ReadsResumed:      {Unreadable: Recovering},
	DataLost:          {Unreadable: Incomplete, Recovering: Incomplete, Active: Incomplete},
	Emptied:           {OutsideReturned: Outside, Returned: Incomplete, Unreadable: Incomplete, Recovering: Incomplete, Active: Incomplete},
	Activated:         {Incomplete: Active, Returned: Active, Unreadable: Active, Recovering: Active},
	DiskMarkedStale:   {Unreadable: Returned, Recovering: Returned, Active: Returned},
	CopiesConfirmed:   {OutsideReturned: Outside},
	Joined:            {Outside: Incomplete, OutsideReturned: Returned, Unreadable: Incomplete, Recovering: Incomplete, Active: Incomplete},
	Left:              {Incomplete: Outside, Returned: OutsideReturned, Unreadable: Outside, Recovering: Outside, Active: Outside},
	EpochSkipped:      {Active: Recovering},
	RecoveryInstalled: {Unreadable: Incomplete},
	RecoveryMissed:    {Outside: OutsideReturned, Incomplete: Returned, Unreadable: Returned, Recovering: Returned, Active: Returned},
}

// Apply returns the state that follows state. hasRecords says whether the partition's index has any record.
func Apply(state State, event Event, hasRecords bool) State {
	isReinstatable := state.IsReinstatable
	state.IsReinstatable = false
	switch {
	case event == DiskMarkedReplaced:
		next := Apply(state, DiskMarkedStale, hasRecords)
		next.IsReinstatable = isReinstatable || state.Phase == Recovering
		return next
	case event == Reinstated && isReinstatable:
		state.Phase = Recovering
		return state
	case event == DiskMarkedStale && !state.HasCompleteRecords(hasRecords):
		event = DataLost // There is nothing for a recovery to read.
	case event == RecoveryMissed && state.Copies != CopiesUnread:
		return state
	}
	next := state
	if phase, isChanged := transitions[event][state.Phase]; isChanged {
		next.Phase = phase
	}
	next.Copies = applyToCopies(state, event, hasRecords)
	next.HadReadErrors = event == ReadFailed || (state.HadReadErrors && event != Activated)
	return next
}

func applyToCopies(state State, event Event, hasRecords bool) Copies {
	wasRead := state.Copies == CopiesRead
	isReassessed := (event == Opened && !wasRead) || (event == ConfirmationExpired && wasRead)
	switch {
	case isReassessed && state.MayHaveRecords(hasRecords):
		return CopiesUnread
	case isReassessed:
		return CopiesNone
	case wasRead:
		return CopiesRead
	case event == CopiesConfirmed && hasRecords && !state.HadReadErrors: // A restart may make further copies readable.
		return CopiesRead
	case event == CopiesConfirmed, event == Emptied:
		return CopiesNone
	default:
		return state.Copies
	}
}

// IsMember reports whether the server is in the partition's group.
func (s State) IsMember() bool { return s.Phase > OutsideReturned }

// IsReturned reports whether the copies are undamaged, and out of service only because the directory is old.
func (s State) IsReturned() bool { return s.Phase == Returned || s.Phase == OutsideReturned }

// IsComplete reports whether the partition has all data that its disk had.
func (s State) IsComplete() bool { return s.Phase >= Recovering }

// IsCompleteIfReadable reports whether read errors are all that the partition may lack for IsComplete.
func (s State) IsCompleteIfReadable() bool { return s.Phase >= Unreadable }

// MayHaveRecords also counts those that read errors may hide.
func (s State) MayHaveRecords(hasRecords bool) bool { return hasRecords || s.HadReadErrors }

// HasCompleteRecords reports whether the partition has records that are complete,
// or incomplete only through read errors or the directory's age.
func (s State) HasCompleteRecords(hasRecords bool) bool {
	return s.IsReturned() || s.Phase == Unreadable || (s.IsComplete() && hasRecords)
}

// WireState returns the state that the server reports.
func (s State) WireState() wire.State {
	switch s.Phase {
	case Active:
		return wire.StateActive
	case Recovering:
		return wire.StateRecovering
	default:
		return wire.StateIncomplete
	}
}
