package repair

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides whether a ballot may adopt a version. It does no I/O.

// promisedPages are the replies to one Prepare that have promised its ballot. Each is from another member.
type promisedPages []*wire.Reply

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

// replacesAnyVersion is the adoptionRule of the administrator's choice for a suspended record.
func replacesAnyVersion(promisedPages, wire.Version) bool { return true }

// listsNoNewerVersion is the adoptionRule of a recovery that has too few sources, and may therefore lose writes.
func (g *groupSurvey) listsNoNewerVersion(pages promisedPages, adopted wire.Version) bool {
	isNewer := func(listed wire.Version) bool { return adopted.Less(listed) && !g.isOutranked(listed, adopted) }
	return !slices.ContainsFunc(pages, func(page *wire.Reply) bool {
		return isNewer(page.Committed) || slices.ContainsFunc(page.Versions, isNewer)
	})
}
