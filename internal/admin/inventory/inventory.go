// Package inventory reads and writes a list of servers in a CSV file, as a spreadsheet saves it.
package inventory

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/util/csvtable"
)

const maxFileBytes = 8 << 20

// The columns. Other columns are ignored.
const (
	columnID            = "id"
	columnSite          = "site"
	columnAddress       = "address"
	columnRegion        = "region"
	columnOwner         = "owner"
	columnListen        = "listen"
	columnMonitorListen = "monitor_listen"
)

var tableFormat = csvtable.Format{
	RequiredColumns: []string{columnID, columnSite, columnAddress},
	OptionalColumns: []string{columnRegion, columnOwner, columnListen, columnMonitorListen},
	MaxBytes:        maxFileBytes,
}

// Entry is one host.
type Entry struct {
	cluster.Server
	Listen        string // optional
	MonitorListen string // optional
}

// GetServers returns the part of each entry that a map contains.
func GetServers(entries []Entry) []cluster.Server {
	var servers []cluster.Server
	for _, entry := range entries {
		servers = append(servers, entry.Server)
	}
	return servers
}

// Load reads the inventory at path.
func Load(path string) ([]Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := Parse(file)
	if err != nil {
		return nil, fmt.Errorf("inventory %s: %w", path, err)
	}
	return entries, nil
}

// Parse reads an inventory. Its header is the first line that names the columns id, site and
// address, and determines the separator. Blank rows are ignored, and so are
// comments and lines above the header unless they describe a server.
func Parse(input io.Reader) ([]Entry, error) {
	table, err := csvtable.Open(input, tableFormat)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(table.Header[0], "#") { // Otherwise the first column numbers the rows.
		table.Reader.Comment = '#'
	}
	// Ignoring a server would remove it from the cluster.
	for line, row := range table.IgnoredRows {
		if len(row) > 0 {
			row[0] = cmp.Or(strings.TrimLeft(row[0], "# \t"), row[0])
		}
		if entry, err := parseRow(table, row); err == nil {
			return nil, fmt.Errorf("line %d describes server %q, but starts with '#' or is above the header; "+
				"delete the line, or put it below the header with its first field in double quotes", line, entry.ID)
		}
	}
	var entries []Entry
	lineByID := map[string]int{}
	for {
		row, line, err := table.ReadRow()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		entry, err := parseRow(table, row)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if otherLine, ok := lineByID[entry.ID]; ok {
			return nil, fmt.Errorf("line %d: id %q is also on line %d", line, entry.ID, otherLine)
		}
		lineByID[entry.ID] = line
		entries = append(entries, entry)
	}
	if len(entries) == 0 {
		return nil, errors.New("found no server below the header")
	}
	return entries, checkSpellings(GetServers(entries))
}

// Write prints servers as an inventory. It has the columns region and owner only if some server has one.
func Write(output io.Writer, servers []cluster.Server) error {
	header := tableFormat.RequiredColumns
	if cluster.HasDomains(servers) {
		header = slices.Concat(header, []string{columnRegion, columnOwner})
	}
	rows := [][]string{header}
	for _, server := range servers {
		rows = append(rows, []string{server.ID, server.Site, server.Address, server.Region, server.Owner}[:len(header)])
	}
	return csv.NewWriter(output).WriteAll(rows)
}

func parseRow(table *csvtable.Table, row []string) (Entry, error) {
	getField := func(column string) string { return table.GetField(row, column) }
	entry := Entry{
		Server: cluster.Server{ID: getField(columnID), Site: getField(columnSite), Address: getField(columnAddress)},
		Listen: getField(columnListen), MonitorListen: getField(columnMonitorListen),
	}
	entry.Domains = cluster.Domains{Region: getField(columnRegion), Owner: getField(columnOwner)}
	for _, column := range []string{columnSite, columnRegion, columnOwner} {
		if name := getField(column); !utf8.ValidString(name) {
			return Entry{}, fmt.Errorf("%s %q is not UTF-8; save the file as \"CSV UTF-8\"", column, name)
		}
	}
	return entry, entry.Validate()
}
