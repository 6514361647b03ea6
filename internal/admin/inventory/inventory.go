// Package inventory reads a list of servers from a CSV file, as a spreadsheet saves it.
package inventory

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"pickett.example/maskstore/internal/cluster"
)

const (
	maxFileBytes = 8 << 20
	separators   = ",;\t|"
)

// The columns, as normalizeColumnName returns them. Other columns are ignored.
const (
	columnID            = "id"
	columnSite          = "site"
	columnAddress       = "address"
	columnListen        = "listen"
	columnMonitorListen = "monitorlisten"
)

var (
	requiredColumns = []string{columnID, columnSite, columnAddress}
	knownColumns    = append([]string{columnListen, columnMonitorListen}, requiredColumns...)

	lineEndingReplacer = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	columnNameReplacer = strings.NewReplacer(" ", "", "_", "", "-", "")
)

// Entry is one host.
type Entry struct {
	cluster.Server
	Listen        string // optional
	MonitorListen string // optional
}

// GetServers returns the ID, site and address of each entry.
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
// address, and determines the separator. Lines above the header and blank rows are ignored.
func Parse(input io.Reader) ([]Entry, error) {
	decoded, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(decoded) > maxFileBytes {
		return nil, fmt.Errorf("file exceeds %d bytes", maxFileBytes)
	}
	text := norm.NFC.String(lineEndingReplacer.Replace(string(decoded)))
	lineCount, offset := 0, 0
	for line := range strings.Lines(text) {
		if separator, ok := findHeaderSeparator(line); ok {
			// Blank lines in place of the title keep the reader's line numbers.
			return parseTable(newReader(strings.Repeat("\n", lineCount)+text[offset:], separator))
		}
		lineCount, offset = lineCount+1, offset+len(line)
	}
	return nil, errors.New("found no header, expected a UTF-8 CSV file with the columns id, site and address")
}

func findHeaderSeparator(line string) (rune, bool) {
	if !strings.Contains(strings.ToLower(line), columnAddress) {
		return 0, false
	}
	for _, separator := range separators {
		if row, err := newReader(line, separator).Read(); err == nil && isHeader(row) {
			return separator, true
		}
	}
	return 0, false
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord = separator, -1
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

func normalizeColumnName(name string) string {
	return columnNameReplacer.Replace(strings.ToLower(strings.TrimSpace(name)))
}

func findColumn(row []string, column string) int {
	return slices.IndexFunc(row, func(name string) bool { return normalizeColumnName(name) == column })
}

func isHeader(row []string) bool {
	return !slices.ContainsFunc(requiredColumns, func(column string) bool { return findColumn(row, column) < 0 })
}

func isBlank(row []string) bool { return strings.TrimSpace(strings.Join(row, "")) == "" }

func parseTable(reader *csv.Reader) ([]Entry, error) {
	header, err := reader.Read()
	if err != nil {
		return nil, err
	}
	for _, column := range knownColumns {
		if index := findColumn(header, column); index >= 0 && findColumn(header[index+1:], column) >= 0 {
			return nil, fmt.Errorf("header has two columns named %q", header[index])
		}
	}
	if !strings.HasPrefix(header[0], "#") { // Otherwise the first column numbers the rows.
		reader.Comment = '#'
	}
	var entries []Entry
	lineByID := map[string]int{}
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if isBlank(row) || slices.Equal(row, header) {
			continue
		}
		line, _ := reader.FieldPos(0)
		entry, err := parseRow(header, row)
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
	return entries, nil
}

func parseRow(header, row []string) (Entry, error) {
	if len(row) > len(header) && !isBlank(row[len(header):]) {
		return Entry{}, fmt.Errorf("row has %d fields, expected %d; quote a field that contains the separator", len(row), len(header))
	}
	getField := func(column string) string {
		if index := findColumn(header, column); index >= 0 && index < len(row) {
			return strings.Join(strings.Fields(row[index]), " ")
		}
		return ""
	}
	entry := Entry{
		Server: cluster.Server{ID: getField(columnID), Site: getField(columnSite), Address: getField(columnAddress)},
		Listen: getField(columnListen), MonitorListen: getField(columnMonitorListen),
	}
	if !utf8.ValidString(entry.Site) {
		return Entry{}, fmt.Errorf("site %q is not UTF-8; save the file as \"CSV UTF-8\"", entry.Site)
	}
	return entry, entry.Validate()
}
