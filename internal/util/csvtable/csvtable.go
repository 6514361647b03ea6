// Package csvtable reads a table with named columns from a CSV file, as a spreadsheet saves it.
package csvtable

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const separators = ",;\t|"

var (
	lineEndingReplacer = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	columnNameReplacer = strings.NewReplacer(" ", "", "_", "", "-", "")
)

// Format describes the expected table. Letter case, spaces, '_' and '-' in a column name
// make no difference, and other columns are ignored.
type Format struct {
	RequiredColumns []string // at least two
	OptionalColumns []string
	MaxBytes        int
}

// Table reads the rows below a header.
type Table struct {
	Header []string
	Reader *csv.Reader

	text       string
	titleCount int // lines above the header
}

// Open reads up to the header, which is the first line that names the required columns,
// and determines the separator. Lines above the header are ignored.
func Open(input io.Reader, format Format) (*Table, error) {
	decoded, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), int64(format.MaxBytes)+1))
	if err != nil {
		return nil, err
	}
	if len(decoded) > format.MaxBytes {
		return nil, fmt.Errorf("file exceeds %d bytes", format.MaxBytes)
	}
	text := norm.NFC.String(lineEndingReplacer.Replace(string(decoded)))
	lineCount, offset := 0, 0
	for line := range strings.Lines(text) {
		if separator, ok := findHeaderSeparator(line, format.RequiredColumns); ok {
			// Blank lines in place of the title keep the reader's line numbers.
			table, err := readHeader(newReader(strings.Repeat("\n", lineCount)+text[offset:], separator), format)
			if err == nil {
				table.text, table.titleCount = text, lineCount
			}
			return table, err
		}
		lineCount, offset = lineCount+1, offset+len(line)
	}
	lastIndex := len(format.RequiredColumns) - 1
	return nil, fmt.Errorf("found no header, expected a UTF-8 CSV file with the columns %s and %s",
		strings.Join(format.RequiredColumns[:lastIndex], ", "), format.RequiredColumns[lastIndex])
}

func findHeaderSeparator(line string, columns []string) (rune, bool) {
	if !strings.Contains(normalizeColumnName(line), normalizeColumnName(columns[len(columns)-1])) {
		return 0, false
	}
	for _, separator := range separators {
		row, err := newReader(line, separator).Read()
		if err == nil && !slices.ContainsFunc(columns, func(column string) bool { return findColumn(row, column) < 0 }) {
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
	column = normalizeColumnName(column)
	return slices.IndexFunc(row, func(name string) bool { return normalizeColumnName(name) == column })
}

func isBlank(row []string) bool { return strings.TrimSpace(strings.Join(row, "")) == "" }

func readHeader(reader *csv.Reader, format Format) (*Table, error) {
	header, err := reader.Read()
	if err != nil {
		return nil, err
	}
	for _, column := range slices.Concat(format.RequiredColumns, format.OptionalColumns) {
		if index := findColumn(header, column); index >= 0 && findColumn(header[index+1:], column) >= 0 {
			return nil, fmt.Errorf("header has two columns named %q", header[index])
		}
	}
	return &Table{Header: header, Reader: reader}, nil
}

// ReadRow returns the next row and its line number, or io.EOF. It skips blank rows and repeated headers.
func (t *Table) ReadRow() (row []string, line int, err error) {
	for {
		if row, err = t.Reader.Read(); err != nil {
			return nil, 0, err
		}
		if !isBlank(row) && !slices.Equal(row, t.Header) {
			break
		}
	}
	line, _ = t.Reader.FieldPos(0)
	if len(row) > len(t.Header) && !isBlank(row[len(t.Header):]) {
		return nil, 0, fmt.Errorf("line %d: row has %d fields, expected %d; quote a field that contains the separator", line, len(row), len(t.Header))
	}
	return row, line, nil
}

// IgnoredRows iterates over the line numbers and fields of the lines above the header and of the comment lines.
func (t *Table) IgnoredRows(yield func(line int, row []string) bool) {
	for index, text := range strings.Split(t.text, "\n") {
		if index >= t.titleCount && !strings.HasPrefix(text, string(t.Reader.Comment)) {
			continue
		}
		if row, err := newReader(text, t.Reader.Comma).Read(); err == nil && !yield(index+1, row) {
			return
		}
	}
}

// GetField returns the field of row in column with its whitespace collapsed, or "" if there is none.
func (t *Table) GetField(row []string, column string) string {
	if index := findColumn(t.Header, column); index >= 0 && index < len(row) {
		return strings.Join(strings.Fields(row[index]), " ")
	}
	return ""
}
