package archive

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps the time of a version comparable with the archive's gaps. The five members that date a version may
// be others than those whose clocks the archive measures, and a step may be undone between two measurements.

// maxObservedPeriod is the longest period between two requests for a journal that dates the entries from it.
const maxObservedPeriod = time.Minute

// measureClockError uses that the server has read its clock between requestedAt and o.now.
// A page has no clock before the upgrade to 0.8.0 is finished.
func (o *pageOrigin) measureClockError(page *wire.JournalPage, requestedAt time.Time) {
	o.hasAges = page.UnixNano != 0
	switch serverTime := time.Unix(0, int64(page.UnixNano)); {
	case !o.hasAges:
	case serverTime.After(o.now.Add(clockTolerance)):
		o.clockError = serverTime.Sub(o.now)
	case serverTime.Before(requestedAt.Add(-clockTolerance)):
		o.clockError = serverTime.Sub(requestedAt)
	}
}

// boundReportTime moves the time of r into the period in which its journal has got that entry, if it lies outside.
// Only the host's clock and a group's median together overrule a server.
func (a *Archive) boundReportTime(r *report, origin *pageOrigin) {
	now, agreesWithHost := origin.now, origin.agreesWithHost
	// The clocks may have been set back since a checkpoint of an earlier process.
	hasLowerBound := r.notBefore.Time.After(a.startedAt)
	r.UnixNano -= uint64(origin.clockError)
	r.isUnobserved = !origin.hasAges && (!agreesWithHost || !hasLowerBound || now.Sub(r.notBefore.Time) > maxObservedPeriod)
	switch {
	case !agreesWithHost:
	case r.UnixNano > uint64(now.Add(clockTolerance).UnixNano()):
		r.UnixNano = uint64(now.UnixNano())
	case hasLowerBound && r.UnixNano < uint64(r.notBefore.Time.Add(-clockTolerance).UnixNano()):
		r.UnixNano = uint64(r.notBefore.Time.UnixNano())
	}
}

// isTimeDecided reports whether the median of reports, which are at least 2*faults+1, may date their version. Unless the
// archive has observed the write, that many must agree with it, or there must be as many as a completed write has.
func isTimeDecided(reports []*report, faults int) bool {
	if len(reports) > 3*faults || !slices.ContainsFunc(reports, func(r *report) bool { return r.isUnobserved }) {
		return true
	}
	median, agreeingCount := computeMedianTime(reports), 0
	for index := range reports {
		if unixNano := reports[index].UnixNano; max(unixNano, median)-min(unixNano, median) <= uint64(clockTolerance) {
			agreeingCount++
		}
	}
	return agreeingCount > 2*faults
}

// isTimeStored reports whether c repeats a time that an earlier process has stored, which had closer bounds.
func (a *Archive) isTimeStored(c confirmation) bool {
	if c.kind != factTime || c.notBefore.Time.After(a.startedAt) {
		return false
	}
	stored, _ := a.database.readKey(encodeFactKey(c.versionID, factTime)) // c replaces a damaged time.
	return stored != nil
}
