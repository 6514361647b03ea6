// Package listcoverage decides whether a list has all of one source's resources. It performs no I/O.
//
// A list is covered only if both of these hold, and is unknown otherwise:
//
//  1. The source's exports of its type leave no gap since a complete one. Periods records that.
//  2. One of those exports has had the patient's whole history, and each later one has selected the patient.
//     The patient's Log records that.
//
// See journal/list-coverage.md.
package listcoverage

import (
	"cmp"
	"slices"
)

// Scope identifies the patients that an export selects. Every other value than the constants is the hash of a Group.
type Scope uint64

// The values of Scope are stored.
const (
	Unstated    Scope = 0 // nobody has stated the request, so it may be of a Group
	WholeServer Scope = 1
)

// IsGroup reports whether s is known to select only some patients.
func (s Scope) IsGroup() bool { return s > WholeServer }

// OpaqueFilter is a Filter that no search implies.
const OpaqueFilter = "?"

// Period is a span of the source's clock, in Unix microseconds, whose changes the lists have.
type Period struct {
	Since int64 // 0 for all changes up to Until
	Until int64
	// ExactUntil is the highest Until of an export without _until. One with it lacks the resources that changed later.
	ExactUntil int64
	// RequiredUntil is the time of an export with _until that is the first or has filled a gap. ExactUntil must reach it.
	RequiredUntil int64
	// LacksMemberHistory means that an export since the last one from the beginning may have lacked the earlier
	// resources of a new member. That member may then be unknown to import, and appear to join later.
	LacksMemberHistory bool
	// The following are those of the last export from the beginning.
	Scope       Scope
	Filter      string // see fhir.Request.DescribeFilter
	IsEmptyType bool   // an operator has stated that the source keeps no such resources, for any patient
}

// Periods has sorted and disjoint periods by resource type, and under RosterKey.
type Periods map[string][]Period

// RosterKey is the key of the Period whose Until and Scope are those of the last export that has listed its patients.
const RosterKey = "roster"

// Merge returns the union of p and later, which a later run has imported.
func (p Periods) Merge(later Periods) Periods {
	union := Periods{}
	for _, part := range []Periods{p, later} {
		for key, periods := range part {
			union[key] = mergePeriods(slices.Concat(union[key], periods))
		}
	}
	return union
}

func mergePeriods(periods []Period) (merged []Period) {
	slices.SortStableFunc(periods, func(a, b Period) int { return cmp.Compare(a.Since, b.Since) })
	for _, next := range periods {
		if last := len(merged) - 1; last >= 0 && next.Since <= merged[last].Until {
			merged[last] = merged[last].extend(next)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// extend requires that next overlaps p, and begins no earlier.
func (p Period) extend(next Period) Period {
	switch {
	case next.Since != 0:
		p.IsEmptyType = false
		p.LacksMemberHistory = p.LacksMemberHistory || (next.LacksMemberHistory && next.Until > p.Until)
	case next.Until >= p.Until:
		p.Scope, p.Filter, p.IsEmptyType = next.Scope, next.Filter, next.IsEmptyType
		p.LacksMemberHistory = next.LacksMemberHistory
	case next.Filter != p.Filter && next.Filter != "": // The older export may have removed what it does not select.
		p.Filter = OpaqueFilter
	}
	// A late export does not add the earlier changes that an export with _until has omitted.
	if next.Since > p.ExactUntil && next.ExactUntil != 0 && next.ExactUntil <= p.Until {
		p.RequiredUntil = max(p.RequiredUntil, p.Until+1)
	}
	p.Until = max(p.Until, next.Until)
	p.ExactUntil = max(p.ExactUntil, next.ExactUntil)
	p.RequiredUntil = max(p.RequiredUntil, next.RequiredUntil)
	return p
}

// GetFirst returns the period of key from the beginning, or zero.
func (p Periods) GetFirst(key string) Period {
	if periods := p[key]; len(periods) > 0 && periods[0].Since == 0 {
		return periods[0]
	}
	return Period{}
}

// GetLast returns the last period of key, or zero.
func (p Periods) GetLast(key string) Period {
	if periods := p[key]; len(periods) > 0 {
		return periods[len(periods)-1]
	}
	return Period{}
}

func (p Periods) isUnbroken(resourceType string) bool {
	periods := p[resourceType]
	return len(periods) == 1 && periods[0].Since == 0 && periods[0].ExactUntil >= periods[0].RequiredUntil
}
