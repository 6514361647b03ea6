package ledger

import "pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"

// Release 0.7.0 lacks the types in this file. The format of the registry keeps its commands from dropping their values.

// CoveredPeriod is a listcoverage.Period.
type CoveredPeriod struct {
	Since              int64
	Until              int64
	ExactUntil         int64
	RequiredUntil      int64
	LacksMemberHistory bool
	Scope              listcoverage.Scope
	Filter             string
	IsEmptyType        bool
}

type coverageEntry struct {
	RunNumber   int64
	Granted     [2]uint64
	Revoked     [2]uint64
	MemberSince int64
}

// EncodePeriods returns the stored form of periods.
func EncodePeriods(periods listcoverage.Periods) map[string][]CoveredPeriod {
	return ConvertValues(periods, func(values []listcoverage.Period) []CoveredPeriod {
		return ConvertSlice(values, func(value listcoverage.Period) CoveredPeriod { return CoveredPeriod(value) })
	})
}

// DecodePeriods is the inverse of EncodePeriods.
func DecodePeriods(stored map[string][]CoveredPeriod) listcoverage.Periods {
	return ConvertValues(stored, func(values []CoveredPeriod) []listcoverage.Period {
		return ConvertSlice(values, func(value CoveredPeriod) listcoverage.Period { return listcoverage.Period(value) })
	})
}

func encodeCoverageEntry(value listcoverage.Entry) coverageEntry {
	return coverageEntry{value.RunNumber, value.Change.Granted, value.Change.Revoked, value.Change.MemberSince}
}

func decodeCoverageEntry(stored coverageEntry) listcoverage.Entry {
	change := listcoverage.State{Granted: stored.Granted, Revoked: stored.Revoked, MemberSince: stored.MemberSince}
	return listcoverage.Entry{RunNumber: stored.RunNumber, Change: change}
}
