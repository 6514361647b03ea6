// Package fhir groups the resources of a FHIR bulk export into one Bundle per patient and resource type.
package fhir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/bulk/spill"
	"pickett.example/maskstore/internal/progress"
)

const (
	defaultSortBufferBytes = 128 << 20
	batchBytes             = 256 << 10 // of lines that one goroutine parses at a time
	maxParserCount         = 8
)

// Options configure Load.
type Options struct {
	TemporaryDirectory string    // empty means the system's
	SortBufferBytes    int       // 0 means 128 MiB
	OmitOversized      bool      // omit a Bundle above wire.MaxValueBytes instead of refusing the input
	Progress           io.Writer // receives progress bars; may be nil
}

// Summary describes a valid input.
type Summary struct {
	ResourceCount  int64 `json:"resources"`  // in the Bundles
	DuplicateCount int64 `json:"duplicates"` // repeated lines, which are kept once
	// WithoutPatient counts, by type, the resources that belong to no patient and so to no Bundle.
	WithoutPatient map[string]int64 `json:"withoutPatient"`
	OversizedKeys  []string         `json:"oversizedKeys"` // omitted under Options.OmitOversized
	RecordCount    int64            `json:"records"`
	ValueBytes     int64            `json:"valueBytes"`
}

// Dataset is a validated export, sorted by record key.
type Dataset struct {
	Summary Summary

	options Options
	paths   []string

	mutex    sync.Mutex // guards Summary and the following while the parsers run
	sorter   *spill.Sorter
	problems *InputError
	baseURLs map[string]position // the first use of each base URL in a patient reference
}

// Load reads and validates all of paths. A bad line may belong to any patient's list, so
// one is enough for an *InputError. The caller must close the Dataset.
func Load(ctx context.Context, paths []string, options Options) (*Dataset, error) {
	d := &Dataset{
		Summary:  Summary{WithoutPatient: map[string]int64{}, OversizedKeys: []string{}},
		options:  options,
		paths:    paths,
		sorter:   spill.NewSorter(options.TemporaryDirectory, cmp.Or(options.SortBufferBytes, defaultSortBufferBytes)),
		problems: &InputError{paths: paths},
		baseURLs: map[string]position{},
	}
	for _, runStage := range []func(context.Context) error{d.parseFiles, d.checkBundles} {
		err := runStage(ctx)
		if err == nil && d.problems.problemCount > 0 {
			err = d.problems
		}
		if err != nil {
			return nil, errors.Join(err, d.Close())
		}
	}
	return d, nil
}

// Close deletes the temporary files.
func (d *Dataset) Close() error { return d.sorter.Close() }

type line struct {
	position position
	text     []byte
}

func (d *Dataset) parseFiles(ctx context.Context) error {
	totalBytes, err := sumFileSizes(d.paths)
	if err != nil {
		return err
	}
	bar := progress.NewBar(d.options.Progress, "reading", totalBytes, progress.UnitBytes)
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional

	parsers, ctx := errgroup.WithContext(ctx)
	parsers.SetLimit(min(maxParserCount, runtime.GOMAXPROCS(0)))
	submitBatch := func(batch []line) error {
		parsers.Go(func() error { return d.parseBatch(batch) })
		return ctx.Err()
	}
	for fileIndex := 0; fileIndex < len(d.paths) && err == nil; fileIndex++ {
		err = d.readFile(fileIndex, bar, submitBatch)
	}
	if err := cmp.Or(parsers.Wait(), err); err != nil {
		return err
	}
	d.checkBaseURLs()
	return nil
}

func sumFileSizes(paths []string) (int64, error) {
	var totalBytes int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return 0, err
		}
		if info.IsDir() {
			return 0, fmt.Errorf("%s is a directory, expected an NDJSON file", path)
		}
		totalBytes += info.Size()
	}
	return totalBytes, nil
}

// readFile passes the file's lines to submitBatch, and a copy of its raw bytes to byteCounter.
func (d *Dataset) readFile(fileIndex int, byteCounter io.Writer, submitBatch func([]line) error) error {
	file, err := os.Open(d.paths[fileIndex])
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := newLineReader(io.TeeReader(file, optionalWriter{byteCounter}))
	if err != nil {
		d.addProblem(newPosition(fileIndex, 1), err)
		return nil
	}
	var batch []line
	for size := 0; ; {
		text, err := reader.readLine()
		at := newPosition(fileIndex, reader.lineNumber)
		if err != nil {
			if !errors.Is(err, io.EOF) {
				d.addProblem(at, err)
			}
			return submitBatch(batch)
		}
		batch = append(batch, line{at, text})
		if size += len(text); size >= batchBytes {
			if err := submitBatch(batch); err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
}

// optionalWriter ignores write errors. A progress bar fails once it passes its total,
// which happens when the input includes a pipe.
type optionalWriter struct{ io.Writer }

func (w optionalWriter) Write(data []byte) (int, error) {
	_, _ = w.Writer.Write(data)
	return len(data), nil
}

func (d *Dataset) addProblem(at position, cause error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.problems.add(at, cause)
}

func (d *Dataset) parseBatch(batch []line) error {
	for _, input := range batch {
		parsed, err := parseResource(input.text)
		if err != nil {
			d.addProblem(input.position, err)
		} else if err := d.addResource(input, parsed); err != nil {
			return err
		}
	}
	return nil
}

func (d *Dataset) addResource(input line, parsed resource) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if parsed.patientID == "" {
		d.Summary.WithoutPatient[parsed.resourceType]++
		return nil
	}
	if parsed.baseURL != "" && len(d.baseURLs) <= maxListedProblemCount {
		if first, ok := d.baseURLs[parsed.baseURL]; !ok || input.position < first {
			d.baseURLs[parsed.baseURL] = input.position
		}
	}
	if d.problems.problemCount > 0 {
		return nil // the input is refused, and is read on only to list its other problems
	}
	d.Summary.ResourceCount++
	return d.sorter.Add(spill.Entry{Key: formatSortKey(parsed), Value: input.text, Origin: uint64(input.position)})
}

// checkBaseURLs refuses references to two servers, whose Patient/1 are different people.
func (d *Dataset) checkBaseURLs() {
	var firstURL string
	for baseURL, at := range d.baseURLs {
		if firstURL == "" || at < d.baseURLs[firstURL] {
			firstURL = baseURL
		}
	}
	for baseURL, at := range d.baseURLs {
		if baseURL != firstURL {
			d.problems.add(at, fmt.Errorf("the patient's base URL is %.128q, but %.128q at %s; patient ids from two servers may collide",
				baseURL, firstURL, d.baseURLs[firstURL].format(d.paths)))
		}
	}
}
