package lifecycle

import "testing"

type transition struct {
	from, to   State
	event      Event
	hasRecords bool
}

func (t transition) isMark() bool { return t.event == DiskMarkedStale || t.event == DiskMarkedReplaced }

func (t transition) undoesMark() bool { return t.event == Reinstated && t.from.IsReinstatable }

// listTransitions returns every transition of every state.
func listTransitions() (all []transition) {
	for phase := range phaseCount {
		for copies := range CopiesRead + 1 {
			for event := range eventCount {
				for flags := range 8 {
					from, hasRecords := State{phase, copies, flags&1 != 0, flags&4 != 0}, flags&2 != 0
					if from.IsReinstatable && phase != Returned && phase != Incomplete {
						continue // No transition leads there.
					}
					all = append(all, transition{from, Apply(from, event, hasRecords), event, hasRecords})
				}
			}
		}
	}
	return all
}

func TestEveryTransitionKeepsTheInvariants(t *testing.T) {
	isViolated := map[string]func(transition) bool{
		"only an activation makes a partition active": func(t transition) bool {
			return t.from.Phase != Active && t.to.Phase == Active && t.event != Activated
		},
		"only an activation ends a loss": func(t transition) bool {
			return !t.from.IsCompleteIfReadable() && t.to.IsCompleteIfReadable() && t.event != Activated && !t.undoesMark()
		},
		"only the mark of a replaced directory can be undone, and only until the next event": func(t transition) bool {
			wasSource := t.from.Phase == Recovering || t.from.IsReinstatable
			return t.to.IsReinstatable && (t.event != DiskMarkedReplaced || !wasSource || t.to.IsCompleteIfReadable())
		},
		"only a map changes the membership": func(t transition) bool {
			return t.to.IsMember() != (t.event == Joined || (t.from.IsMember() && t.event != Left))
		},
		"no source remains after a fault or a change of the membership": func(t transition) bool {
			isFault := t.event == ReadFailed || t.event == DataLost || t.event == Emptied || t.isMark()
			return (isFault || t.event == Joined || t.event == Left) && t.to.IsComplete()
		},
		"a skipped epoch stops the service": func(t transition) bool {
			return t.event == EpochSkipped && t.to.Phase == Active
		},
		"an old disk's complete records stay protected": func(t transition) bool {
			return t.isMark() && t.from.HasCompleteRecords(t.hasRecords) != t.to.IsReturned()
		},
		"only an activation, a recovery or a deletion ends that protection": func(t transition) bool {
			return t.from.IsReturned() && !t.to.IsReturned() && t.event != Activated && t.event != CopiesConfirmed && t.event != Emptied && !t.undoesMark()
		},
		"unread copies stay unread until a recovery or a deletion": func(t transition) bool {
			isKept := t.to.Copies == CopiesUnread || t.event == CopiesConfirmed || t.event == Emptied
			return t.from.Copies == CopiesUnread && t.from.MayHaveRecords(t.hasRecords) && !isKept
		},
		"a confirmation after read errors does not outlast a restart": func(t transition) bool {
			return t.from.HadReadErrors && t.from.Copies != CopiesRead && t.to.Copies == CopiesRead
		},
		"a repeated event changes nothing": func(t transition) bool {
			return Apply(t.to, t.event, t.hasRecords) != t.to
		},
	}
	for _, transition := range listTransitions() {
		for invariant, check := range isViolated {
			if check(transition) {
				t.Errorf("%+v violates the invariant that %s", transition, invariant)
			}
		}
	}
}
