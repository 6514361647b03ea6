package cluster

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// DomainKind is a kind of failure domain, which is a set of sites that can fail together.
type DomainKind int

// The kinds, in order of precedence. An owner comes first because its servers can also lie together.
const (
	DomainOwner DomainKind = iota
	DomainRegion
	DomainKindCount
)

func (k DomainKind) String() string { return [...]string{"owner", "region"}[k] }

// Domains names the failure domains of a site. With an empty name, the site is a domain by itself.
type Domains struct {
	Region string `json:"region,omitempty"`
	Owner  string `json:"owner,omitempty"`
}

// GetDomain returns Owner or Region.
func (d Domains) GetDomain(kind DomainKind) string { return [...]string{d.Owner, d.Region}[kind] }

// HasDomains reports whether any of servers names a region or an owner.
func HasDomains(servers []Server) bool {
	return slices.ContainsFunc(servers, func(server Server) bool { return server.Domains != Domains{} })
}

// domainLimits holds, for each kind, how many members of a group may belong to one domain.
type domainLimits [DomainKindCount]int

// siteGraph is a bipartite graph in which each site is an edge between its owner and its region.
// A group is a set of edges in which no vertex exceeds the limit of its kind.
type siteGraph struct {
	vertices    [][DomainKindCount]int // by site index
	vertexCount int
	groupSize   int
	limits      domainLimits
}

// newSiteGraph selects the lowest limits from b upward that admit a group, the owner's first. A limit above
// n-x would not even keep a record readable without the domain, so it is replaced by n, which limits nothing.
func newSiteGraph(siteDomains []Domains, thresholds quorum.Thresholds) *siteGraph {
	groupSize := thresholds.GroupSize
	g := &siteGraph{
		vertices:  make([][DomainKindCount]int, len(siteDomains)),
		groupSize: groupSize,
		limits:    domainLimits{groupSize, groupSize},
	}
	for kind := range DomainKindCount {
		vertexByName := map[string]int{}
		for site, domains := range siteDomains {
			name := domains.GetDomain(kind)
			if _, isKnown := vertexByName[name]; !isKnown || name == "" {
				vertexByName[name] = g.vertexCount
				g.vertexCount++
			}
			g.vertices[site][kind] = vertexByName[name]
		}
	}
	scores := make([]uint64, len(siteDomains)) // Whether a group exists does not depend on the scores.
	for kind := range DomainKindCount {
		for limit := max(thresholds.Faults, 1); limit <= groupSize-thresholds.Exclusion; limit++ {
			g.limits[kind] = limit
			if len(g.selectSites(scores, 0)) == groupSize {
				break
			}
			g.limits[kind] = groupSize
		}
	}
	return g
}

// highScoresPerMember times the group size is how many of the best servers almost always contain a group.
const highScoresPerMember = 6

// siteSelection is the state of one call of selectSites.
type siteSelection struct {
	*siteGraph
	ranking    []int  // the eligible sites; augmentSelection needs them in descending order of score
	isSelected []bool // by site index
	degrees    []int  // by vertex: the number of selected sites
	isVisited  []bool // by vertex, in the current search for an augmenting path
}

// selectSites returns groupSize sites within the limits in descending order of score, or fewer if there are none.
// It takes the best sites that fit. If a region and an owner together block the rest, it uses augmenting paths.
//
// highScore affects only the speed: the sites below it are considered only if the others do not suffice.
func (g *siteGraph) selectSites(scores []uint64, highScore uint64) []int {
	s := siteSelection{
		siteGraph:  g,
		ranking:    make([]int, 0, highScoresPerMember*g.groupSize),
		isSelected: make([]bool, len(scores)),
		degrees:    make([]int, g.vertexCount),
	}
	for site, score := range scores {
		if score >= highScore {
			s.ranking = append(s.ranking, site)
		}
	}
	selectedCount := 0
	for selectedCount < g.groupSize && s.selectBestSite(scores) {
		selectedCount++
	}
	compareScores := func(a, b int) int { return cmp.Compare(scores[b], scores[a]) }
	if selectedCount < g.groupSize {
		if highScore > 0 {
			return g.selectSites(scores, 0)
		}
		slices.SortFunc(s.ranking, compareScores)
	}
	for selectedCount < g.groupSize && s.augmentSelection() {
		selectedCount++
	}
	selected := slices.DeleteFunc(s.ranking, func(site int) bool { return !s.isSelected[site] })
	slices.SortFunc(selected, compareScores)
	return selected
}

func (s *siteSelection) hasCapacity(site int, kind DomainKind) bool {
	return s.degrees[s.vertices[site][kind]] < s.limits[kind]
}

func (s *siteSelection) setSelected(site int, isSelected bool) {
	s.isSelected[site] = isSelected
	for _, vertex := range s.vertices[site] {
		if isSelected {
			s.degrees[vertex]++
		} else {
			s.degrees[vertex]--
		}
	}
}

// selectBestSite adds the best site whose owner and region both have capacity, and reports whether there is one.
func (s *siteSelection) selectBestSite(scores []uint64) bool {
	best := -1
	for _, site := range s.ranking {
		isBetter := best < 0 || scores[site] > scores[best]
		if isBetter && !s.isSelected[site] && s.hasCapacity(site, DomainOwner) && s.hasCapacity(site, DomainRegion) {
			best = site
		}
	}
	if best >= 0 {
		s.setSelected(best, true)
	}
	return best >= 0
}

// augmentSelection enlarges the selection by one site, and reports whether the limits permit that.
func (s *siteSelection) augmentSelection() bool {
	s.isVisited = make([]bool, s.vertexCount)
	return slices.ContainsFunc(s.ranking, func(site int) bool { return s.hasCapacity(site, DomainRegion) && s.trySite(site) })
}

// trySite selects site, for which the caller has found capacity in its region.
// If its owner has none, one of the owner's sites is replaced by another site of the same region.
func (s *siteSelection) trySite(site int) bool {
	owner := s.vertices[site][DomainOwner]
	if s.isSelected[site] || s.isVisited[owner] {
		return false
	}
	s.isVisited[owner] = true
	if !s.hasCapacity(site, DomainOwner) && !s.replaceSiteOf(owner) {
		return false
	}
	s.setSelected(site, true)
	return true
}

// replaceSiteOf deselects the lowest site of owner for which trySite finds a replacement in the same region.
func (s *siteSelection) replaceSiteOf(owner int) bool {
	for _, site := range slices.Backward(s.ranking) {
		region := s.vertices[site][DomainRegion]
		if !s.isSelected[site] || s.vertices[site][DomainOwner] != owner || s.isVisited[region] {
			continue
		}
		s.isVisited[region] = true
		tryReplacement := func(other int) bool { return s.vertices[other][DomainRegion] == region && s.trySite(other) }
		if slices.ContainsFunc(s.ranking, tryReplacement) {
			s.setSelected(site, false)
			return true
		}
	}
	return false
}
