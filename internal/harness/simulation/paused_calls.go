package simulation

import "slices"

// A pause before a step is the only fault that does not end with the fault phase, and it can be longer than progressTimeout.

// removePausedOperations returns the operations that resume too late for the first progress check.
func (r *run) removePausedOperations() (paused []*execution) {
	for _, e := range r.operations {
		if !e.isDone && e.pausedUntil > r.now+progressTimeout-interventionDelay {
			paused = append(paused, e)
		}
	}
	r.operations = slices.DeleteFunc(r.operations, func(e *execution) bool { return slices.Contains(paused, e) })
	return paused
}

// checkPausedOperations requires that each of them finishes within interventionDelay of the end of its pause.
func (r *run) checkPausedOperations(paused []*execution) {
	for _, e := range paused {
		r.counts[CountLongPauses]++
		r.operations = append(r.operations, e)
		if !r.runUntil(max(e.pausedUntil-r.now, 0)+interventionDelay, func() bool { return e.isDone }) {
			r.reportNoProgress("after a pause")
		}
	}
}
