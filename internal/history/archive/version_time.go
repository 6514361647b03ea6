package archive

import "time"

// This file keeps the time of a version comparable with the archive's gaps. The five members that date a version may
// be others than those whose clocks the archive measures, and a step may be undone between two measurements.

// boundReportTime moves the time of r into the period in which its journal has got that entry, if it lies outside.
// Only the host's clock and a group's median together overrule a server.
func (a *Archive) boundReportTime(r *report, now time.Time) {
	if !a.clock.agreesWithHost() {
		return
	}
	// The clocks may have been set back since a checkpoint of an earlier process.
	hasLowerBound := r.notBefore.Time.After(a.startedAt)
	switch {
	case r.UnixNano > uint64(now.Add(clockTolerance).UnixNano()):
		r.UnixNano = uint64(now.UnixNano())
	case hasLowerBound && r.UnixNano < uint64(r.notBefore.Time.Add(-clockTolerance).UnixNano()):
		r.UnixNano = uint64(r.notBefore.Time.UnixNano())
	}
}

// isTimeStored reports whether c repeats a time that an earlier process has stored, which had closer bounds.
func (a *Archive) isTimeStored(c confirmation) bool {
	if c.kind != factTime || c.notBefore.Time.After(a.startedAt) {
		return false
	}
	stored, _ := a.database.readKey(encodeFactKey(c.versionID, factTime)) // c replaces a damaged time.
	return stored != nil
}
