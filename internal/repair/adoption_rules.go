package repair

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides whether a ballot may adopt a version. It does no I/O.

// promisedPages holds each member's reply to a Prepare, or nil unless that member has promised the adopting ballot.
type promisedPages []*wire.Reply

// adoptionRule reports whether no version above the adopted one can be chosen below the ballot that pages have promised.
type adoptionRule func(pages promisedPages, adopted wire.Version) bool

// selectPromisedPages returns the replies that have promised exactly ballot, and their number.
func selectPromisedPages(replies []*wire.Reply, ballot wire.RecordBallot) (pages promisedPages, count int) {
	pages = make(promisedPages, len(replies))
	for member, reply := range replies {
		if reply != nil && reply.Promise == ballot {
			pages[member] = reply
			count++
		}
	}
	return pages, count
}

// excludesHigherVersions is the adoptionRule of every writer: enough sources exclude each higher version.
func (r sourceRule) excludesHigherVersions(pages promisedPages, adopted wire.Version) bool {
	isExcluded := func(excludes func(*wire.Reply) bool) bool {
		var sources tally
		for _, page := range pages {
			if page != nil && excludes(page) {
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
		if lister == nil {
			continue
		}
		for _, listed := range lister.Versions {
			excludesListed := func(page *wire.Reply) bool { return listsAllHigher(page) && !slices.Contains(page.Versions, listed) }
			if adopted.Less(listed) && !isExcluded(excludesListed) {
				return false
			}
		}
	}
	return isExcluded(listsAllHigher) // This covers the versions that no page lists.
}

// listsNoHigherVersion is the adoptionRule of a recovery that has too few sources, and may therefore lose writes.
func listsNoHigherVersion(pages promisedPages, adopted wire.Version) bool {
	return !slices.ContainsFunc(pages, func(page *wire.Reply) bool {
		return page != nil && (adopted.Less(page.Committed) || slices.ContainsFunc(page.Versions, adopted.Less))
	})
}
