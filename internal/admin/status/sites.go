package status

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/pki"
)

// maxCompleteRowCount is the size above which a table of sites or servers omits those that are active.
const maxCompleteRowCount = 30

// Site sums up the servers of one site.
type Site struct {
	Name             string   `json:"name"`
	ActiveCount      int      `json:"active_count"`
	RecoveringCount  int      `json:"recovering_count"`
	UnreachableCount int      `json:"unreachable_count"`
	RecordCount      uint64   `json:"record_count"`
	Releases         []string `json:"releases"`
}

func (s *Site) addServer(server Server) {
	switch server.State {
	case StateActive:
		s.ActiveCount++
	case StateRecovering:
		s.RecoveringCount++
	default:
		s.UnreachableCount++
	}
	s.RecordCount += server.RecordCount
	if server.Release != "" && !slices.Contains(s.Releases, server.Release) {
		s.Releases = append(s.Releases, server.Release)
	}
}

func (s *Site) isActive() bool { return s.RecoveringCount+s.UnreachableCount == 0 }

// summarizeSites returns the sites in the order of their first servers.
func summarizeSites(servers []Server) (sites []Site) {
	indexByName := map[string]int{}
	for _, server := range servers {
		if _, isListed := indexByName[server.Site]; !isListed {
			indexByName[server.Site] = len(sites)
			sites = append(sites, Site{Name: server.Site, Releases: []string{}})
		}
		sites[indexByName[server.Site]].addServer(server)
	}
	return sites
}

// SelectSite makes WriteText list the servers of one site, and makes Err depend only on them.
func (r *Report) SelectSite(name string) error {
	index := slices.IndexFunc(r.Sites, func(site Site) bool { return pki.GetSiteKey(site.Name) == pki.GetSiteKey(name) })
	if index < 0 {
		return fmt.Errorf("site %q is not in the cluster map", name)
	}
	r.selectedSite = &r.Sites[index]
	return nil
}

func (s *Site) requireActiveServers() error {
	if s.isActive() {
		return nil
	}
	return fmt.Errorf("site %s has %d recovering and %d unreachable servers", s.Name, s.RecoveringCount, s.UnreachableCount)
}

// writeSites gives the active sites of a large cluster one row for each set of releases, which shows an upgrade's progress.
func (r *Report) writeSites(table io.Writer) {
	fmt.Fprintln(table, "SITE\tACTIVE\tRECOVERING\tUNREACHABLE\tRECORDS\tRELEASE")
	var rows []Site
	var releaseTexts []string
	activeSites := map[string][]Site{}
	for _, site := range r.Sites {
		text := strings.Join(site.Releases, ", ")
		if !site.isActive() || len(r.Sites) <= maxCompleteRowCount {
			rows = append(rows, site)
		} else if activeSites[text] = append(activeSites[text], site); len(activeSites[text]) == 1 {
			releaseTexts = append(releaseTexts, text)
		}
	}
	for _, text := range releaseTexts {
		rows = append(rows, mergeActiveSites(activeSites[text]))
	}
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\n",
			row.Name, row.ActiveCount, row.RecoveringCount, row.UnreachableCount, row.RecordCount, strings.Join(row.Releases, ", "))
	}
}

func mergeActiveSites(sites []Site) Site {
	merged := sites[0]
	for _, site := range sites[1:] {
		merged.Name = fmt.Sprintf("(%d sites)", len(sites))
		merged.ActiveCount += site.ActiveCount
		merged.RecordCount += site.RecordCount
	}
	return merged
}

// writeServers omits the active servers of a large cluster, unless a site is selected.
func (r *Report) writeServers(table io.Writer) {
	servers := slices.DeleteFunc(slices.Clone(r.Servers), func(server Server) bool {
		if r.selectedSite != nil {
			return server.Site != r.selectedSite.Name
		}
		return server.State == StateActive && len(r.Servers) > maxCompleteRowCount
	})
	if len(servers) > 0 {
		fmt.Fprintln(table, "\nSERVER\tSITE\tRELEASE\tRECORDS\tSTATE")
	}
	for _, server := range servers {
		if server.State == StateUnreachable {
			fmt.Fprintf(table, "%s\t%s\t-\t-\t%s: %s\n", server.ID, server.Site, server.State, server.Detail)
		} else {
			state := strings.TrimSuffix(server.State+": "+server.Detail, ": ")
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\n", server.ID, server.Site, server.Release, server.RecordCount, state)
		}
	}
}
