package repair

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides whether a ballot may adopt a version. It does no I/O.

// promisedPages are the replies to one Prepare that have promised its ballot. Each is from another member.
type promisedPages []*wire.Reply

// countListing returns the number of pages that have a committed or pending version which matches.
func (p promisedPages) countListing(matches func(wire.Version) bool) (count int) {
	for _, page := range p {
		if matches(page.Committed) || slices.ContainsFunc(page.Versions, matches) {
			count++
		}
	}
	return count
}

// adoptionRule reports whether no version above the adopted one can be chosen below the ballot that pages have promised.
type adoptionRule func(pages promisedPages, adopted wire.Version) bool

// excludesHigherVersions is the adoptionRule of every writer: enough sources exclude each higher version.
func (r sourceRule) excludesHigherVersions(pages promisedPages, adopted wire.Version) bool {
	isExcluded := func(excludes func(*wire.Reply) bool) bool {
		var sources tally
		for _, page := range pages {
			if excludes(page) {
				sources.add(page.State, true)
			}
		}
		return r.isEnough(sources)
	}
	listsAllHigher := func(page *wire.Reply) bool {
		reachesAdopted := !page.IsTruncated || (len(page.Versions) > 0 && !adopted.Less(page.Versions[0]))
		return reachesAdopted && !adopted.Less(page.Committed)
	}
	for _, lister := range pages {
		for _, listed := range lister.Versions {
			excludesListed := func(page *wire.Reply) bool { return listsAllHigher(page) && !slices.Contains(page.Versions, listed) }
			if adopted.Less(listed) && !isExcluded(excludesListed) {
				return false
			}
		}
	}
	return isExcluded(listsAllHigher) // This covers the versions that no page lists.
}

// exceedsChosenETags is the adoptionRule of the administrator's choice for a suspended record.
//
// A choice replaces any version, but ETags must not fall. Only another choice of the same generation can have
// a higher one, after two runs have signed identical maps. If that is chosen, b+1 of the pages show it or a successor.
func (g *groupSurvey) exceedsChosenETags(pages promisedPages, choice wire.Version) bool {
	isHigher := func(listed wire.Version) bool { return choice.ETag().Less(listed.ETag()) }
	return pages.countListing(isHigher) < g.Vouch
}

// listsNoNewerVersion is the adoptionRule of a recovery that has too few sources, and may therefore lose writes.
func (g *groupSurvey) listsNoNewerVersion(pages promisedPages, adopted wire.Version) bool {
	isNewer := func(listed wire.Version) bool { return adopted.Less(listed) && !g.isOutranked(listed, adopted) }
	return pages.countListing(isNewer) == 0
}
