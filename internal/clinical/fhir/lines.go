package fhir

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	readBufferBytes = 64 << 10
	// maxLineBytes admits a Group of a million members. The limit of a record applies only to the lists that take a line.
	maxLineBytes = 128 << 20
	// Concatenating files leaves a byte order mark at the start of a later line.
	linePadding = " \t\r\n\ufeff"
)

var gzipMagic = []byte{0x1f, 0x8b}

// lineReader returns the lines of a plain or gzip stream, without padding or blank lines.
type lineReader struct {
	text       *bufio.Scanner
	lineNumber int   // of the last line or error that readLine returned
	lineCount  int64 // that readLine has returned
	isGzip     bool
}

func newLineReader(input io.Reader) (*lineReader, error) {
	buffered := bufio.NewReaderSize(input, readBufferBytes)
	magic, err := buffered.Peek(len(gzipMagic))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	input = buffered
	isGzip := bytes.Equal(magic, gzipMagic)
	if isGzip {
		if input, err = gzip.NewReader(buffered); err != nil {
			return nil, describeReadError(err)
		}
	}
	if input, err = addUTF16Validation(input); err != nil {
		return nil, describeReadError(err)
	}
	text := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	text.Buffer(make([]byte, readBufferBytes), maxLineBytes)
	text.Split(newLineSplitter())
	return &lineReader{text: text, isGzip: isGzip}, nil
}

// newLineSplitter returns bufio.ScanLines without its quadratic time for a line that arrives in many reads.
func newLineSplitter() bufio.SplitFunc {
	searchedBytes := 0
	return func(data []byte, isAtEnd bool) (int, []byte, error) {
		if !isAtEnd && bytes.IndexByte(data[searchedBytes:], '\n') < 0 {
			searchedBytes = len(data)
			return 0, nil, nil
		}
		searchedBytes = 0
		return bufio.ScanLines(data, isAtEnd)
	}
}

// readLine returns a newly allocated line, or io.EOF at the end of the input.
func (r *lineReader) readLine() ([]byte, error) {
	for {
		r.lineNumber++
		hasText := r.text.Scan()
		if err := r.text.Err(); err != nil {
			return nil, describeReadError(err)
		}
		if !hasText {
			return nil, io.EOF
		}
		if line := bytes.Trim(r.text.Bytes(), linePadding); len(line) > 0 {
			r.lineCount++
			return bytes.Clone(line), nil
		}
	}
}

func describeReadError(err error) error {
	switch {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("the line exceeds the limit of %d bytes", maxLineBytes)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the gzip stream is truncated")
	}
	return err
}
