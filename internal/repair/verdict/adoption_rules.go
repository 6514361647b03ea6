package verdict

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides whether a ballot may adopt a version. It does no I/O.

// PromisedPages are the replies to one Prepare that have promised its ballot. Each is from another member.
type PromisedPages []*wire.Reply

// CountListing returns the number of pages that have a committed or pending version which matches.
func (p PromisedPages) CountListing(matches func(wire.Version) bool) (count int) {
	for _, page := range p {
		if matches(page.Committed) || slices.ContainsFunc(page.Versions, matches) {
			count++
		}
	}
	return count
}

// AdoptionRule reports whether no version above the adopted one can be chosen below the ballot that pages have promised.
type AdoptionRule func(pages PromisedPages, adopted wire.Version) bool

// ExcludesHigherVersions is the AdoptionRule of every writer: enough sources exclude each higher version.
func (r SourceRule) ExcludesHigherVersions(pages PromisedPages, adopted wire.Version) bool {
	isExcluded := func(excludes func(*wire.Reply) bool) bool {
		var sources Tally
		for _, page := range pages {
			if excludes(page) {
				sources.Add(page.State, true)
			}
		}
		return r.IsEnough(sources)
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
