// Package fhir reads the files of a FHIR bulk export, and edits the Bundles that hold its resources.
package fhir

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/progress"
	"pickett.example/maskstore/internal/util/rawjson"
)

const (
	batchBytes     = 256 << 10 // of lines that one goroutine parses at a time
	maxParserCount = 16
)

// Options name the files of an export, and say how to read them.
type Options struct {
	Source           string
	Paths            []string                // files of resources
	DeletedPaths     []string                // files of deletions
	ManifestFiles    map[string]ManifestFile // by path; nil if the export has no manifest
	ExcludedStatuses ExcludedStatuses
	PatientMap       *PatientMap // may be nil
	BaseURL          string      // of the exporting server; if it is empty, the references must show it
	IsWholeServer    bool        // the request is known to select all patients, so Export.Roster needs only the withdrawn ones
	Progress         io.Writer   // receives a progress bar; may be nil
}

// Export describes the files as a whole.
type Export struct {
	BaseURL          string // of the absolute references; may be empty
	LastUpdatedAt    int64  // the highest Resource.UpdatedAt
	ModifiedAt       int64  // the files' last modification time in Unix microseconds; 0 for pipes
	LogEventCount    int64  // lines of a bulk data client's log, which are skipped
	LoggedRequestURL string // of the last kickoff in that log; may be empty
	Roster           Roster
	// UnsupportedTypes has the types that an OperationOutcome's issue with the code not-supported mentions. It is not
	// nil if there is such an issue, after which a type without a resource may have been left out.
	UnsupportedTypes map[string]bool
	// IsVerified means that no file or line can be missing: a manifest lists the files, and each has a count or a gzip checksum.
	IsVerified bool
	// Fingerprint covers the resources and the files' modification times. So it tells a second
	// import of the same files from a new export that has the same content.
	Fingerprint uint64
	// InputFingerprint is the Fingerprint of the resources before a patient map or a base URL has changed them.
	InputFingerprint uint64
}

type reader struct {
	options   Options
	visit     func(Resource) error
	fileTimes []int64 // Resource.ModifiedAt of each file

	mutex           sync.Mutex // guards the following, and the calls of visit
	export          Export
	problems        *InputError
	kickoffPosition Position            // of Export.LoggedRequestURL
	baseURLs        map[string]Position // the first use of each
	// A deletion is always of the server's own resource, so these two cover only the references in resources.
	hasRelativeReference, hasAbsoluteReference bool
}

// ReadExport validates every line, and calls visit for each resource and deletion, one call at a
// time and in any order. A bad line may belong to any patient's list, so one is enough for an *InputError.
func ReadExport(ctx context.Context, options Options, visit func(Resource) error) (Export, error) {
	r := &reader{options: options, visit: visit, problems: NewInputError(options), baseURLs: map[string]Position{}}
	r.export.Roster = newRoster()
	r.export.IsVerified = options.ManifestFiles != nil
	totalBytes, err := r.inspectFiles()
	if err != nil {
		return Export{}, err
	}
	bar := progress.NewBar(options.Progress, "reading", totalBytes, progress.UnitBytes)
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional

	parsers, ctx := errgroup.WithContext(ctx)
	parsers.SetLimit(min(maxParserCount, runtime.GOMAXPROCS(0)))
	submitBatch := func(batch []line) error {
		if len(batch) > 0 && len(batch[len(batch)-1].text) > wire.MaxValueBytes { // Only one such line is in memory at a time.
			return cmp.Or(r.parseBatch(batch), ctx.Err())
		}
		parsers.Go(func() error { return r.parseBatch(batch) })
		return ctx.Err()
	}
	for fileIndex := 0; fileIndex < len(r.problems.paths) && err == nil; fileIndex++ {
		err = r.readFile(fileIndex, bar, submitBatch)
	}
	if err := cmp.Or(parsers.Wait(), err); err != nil {
		return Export{}, err
	}
	r.checkBaseURLs()
	return r.export, r.problems.GetError()
}

func (r *reader) inspectFiles() (totalBytes int64, err error) {
	r.fileTimes = make([]int64, len(r.problems.paths))
	for index, path := range r.problems.paths {
		info, err := os.Stat(path)
		if err != nil {
			return 0, err
		}
		if info.IsDir() {
			return 0, fmt.Errorf("%s is a directory, expected an NDJSON file", path)
		}
		totalBytes += info.Size()
		if info.Mode().IsRegular() {
			r.export.Fingerprint += uint64(info.ModTime().UnixNano())
			r.export.InputFingerprint += uint64(info.ModTime().UnixNano())
			r.fileTimes[index] = info.ModTime().UnixMicro()
			r.export.ModifiedAt = max(r.export.ModifiedAt, r.fileTimes[index])
		}
	}
	return totalBytes, nil
}

type line struct {
	position Position
	text     []byte
}

// readFile passes the file's lines to submitBatch, and a copy of its raw bytes to byteCounter.
func (r *reader) readFile(fileIndex int, byteCounter io.Writer, submitBatch func([]line) error) error {
	file, err := os.Open(r.problems.paths[fileIndex])
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	lines, err := newLineReader(io.TeeReader(file, optionalWriter{byteCounter}))
	if err != nil {
		r.addProblem(newPosition(fileIndex, 1), err)
		return nil
	}
	var batch []line
	for size := 0; ; {
		text, err := lines.readLine()
		at := newPosition(fileIndex, lines.lineNumber)
		if err != nil {
			if errors.Is(err, io.EOF) {
				err = r.checkFileEnd(r.getManifestFile(fileIndex), info, lines)
			}
			if err != nil {
				r.addProblem(at, err)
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

// getManifestFile returns the zero ManifestFile if the export has no manifest.
func (r *reader) getManifestFile(fileIndex int) ManifestFile {
	return r.options.ManifestFiles[r.problems.paths[fileIndex]]
}

// checkFileEnd looks for lost lines, once lines has reached the end of the file that declared and info describe.
func (r *reader) checkFileEnd(declared ManifestFile, info os.FileInfo, lines *lineReader) error {
	switch {
	case declared.Count != nil && *declared.Count != lines.lineCount:
		return fmt.Errorf("the file has %d resources, and its count in the manifest is %d; download it again",
			lines.lineCount, *declared.Count)
	case declared.Count != nil:
	case lines.lineCount == 0 && declared.URL != "":
		return errors.New("the file is empty, as after a failed download; set its count in the manifest to 0 if that is intended")
	case lines.lineCount == 0:
		return errors.New("the file is empty, as after a failed download; omit it if that is intended")
	// A larger file proves nothing, because the size may be that of a compressed download.
	case !lines.isGzip && info.Mode().IsRegular() && info.Size() < declared.getSizeBytes():
		return fmt.Errorf("the file has %d bytes, and its fileSize in the manifest is %d; download it again, "+
			"or set its count in the manifest if you have converted the file", info.Size(), declared.getSizeBytes())
	case !lines.isGzip:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.export.IsVerified = false
	}
	return nil
}

// optionalWriter ignores write errors. A progress bar fails once it passes its total,
// which happens when the input includes a pipe.
type optionalWriter struct{ io.Writer }

func (w optionalWriter) Write(data []byte) (int, error) {
	_, _ = w.Writer.Write(data)
	return len(data), nil
}

func (r *reader) addProblem(at Position, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.problems.AddProblem(at, cause)
}

func (r *reader) parseBatch(batch []line) error {
	resources := make([]Resource, 0, len(batch))
	for _, input := range batch {
		parsed, err := r.parseLine(input)
		if err != nil {
			r.addProblem(input.position, err)
			continue
		}
		for _, resource := range parsed {
			resource.Position, resource.ModifiedAt = input.position, r.fileTimes[input.position.getFileIndex()]
			resources = append(resources, resource)
		}
	}
	return r.addResources(resources)
}

func (r *reader) parseLine(input line) ([]Resource, error) {
	members, digest, err := parseObject(input.text)
	expectedType := r.getManifestFile(input.position.getFileIndex()).Type
	switch {
	case err != nil:
		return nil, err
	case expectedType != "" && members.GetString("resourceType") != expectedType:
		return nil, fmt.Errorf("resourceType is %.64q, and the file's type in the manifest is %.64q",
			members.GetString("resourceType"), expectedType)
	case input.position.getFileIndex() >= len(r.options.Paths):
		return parseDeletions(members)
	case isLogEvent(members):
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.export.LogEventCount++
		if members.GetString("eventId") == "kickoff" && input.position >= r.kickoffPosition {
			r.kickoffPosition = input.position
			r.export.LoggedRequestURL = rawjson.SplitObject(members.GetValue("eventDetail")).GetString("exportUrl")
		}
		return nil, nil
	case members.GetString("resourceType") == "OperationOutcome":
		r.addUnsupportedTypes(members)
	}
	resource, err := parseResource(input.text, members, digest, r.options)
	if !r.options.IsWholeServer {
		resource.roster = parseRosterLine(input.text, members.GetString("resourceType"), members)
	}
	return []Resource{resource}, err
}

func (r *reader) addResources(resources []Resource) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, resource := range resources {
		for _, baseURL := range resource.baseURLs {
			if baseURL == "" {
				r.hasRelativeReference = true
				continue
			}
			r.hasAbsoluteReference = r.hasAbsoluteReference || resource.Text != nil
			if first, ok := r.baseURLs[baseURL]; resource.Position < first || !ok && len(r.baseURLs) <= maxListedProblemCount {
				r.baseURLs[baseURL] = resource.Position
			}
		}
		if r.problems.problemCount > 0 {
			continue // the input is refused, and is read on only to list its other problems
		}
		r.export.Roster.addResource(resource)
		r.export.LastUpdatedAt = max(r.export.LastUpdatedAt, resource.UpdatedAt)
		r.export.InputFingerprint += xxh3.HashStringSeed(string(resource.Name), resource.inputHash+uint64(resource.UpdatedAt))
		r.export.Fingerprint += xxh3.HashStringSeed(string(resource.Name), binary.BigEndian.Uint64(resource.Digest.Content[:])+uint64(resource.UpdatedAt))
		if err := r.visit(resource); err != nil {
			return err
		}
	}
	return nil
}

// checkBaseURLs refuses references to two servers, whose Patient/1 are different people.
func (r *reader) checkBaseURLs() {
	var firstURL string
	for baseURL, at := range r.baseURLs {
		if firstURL == "" || at < r.baseURLs[firstURL] {
			firstURL = baseURL
		}
	}
	for baseURL, at := range r.baseURLs {
		if baseURL != firstURL {
			r.problems.AddProblem(at, fmt.Errorf("a reference's base URL is %.128q, but %.128q at %s; ids from two servers may collide",
				baseURL, firstURL, r.problems.FormatPosition(r.baseURLs[firstURL])))
		}
	}
	r.export.BaseURL = cmp.Or(r.options.BaseURL, firstURL)
	switch {
	case firstURL != "" && firstURL != r.export.BaseURL:
		r.problems.AddProblem(r.baseURLs[firstURL], fmt.Errorf("a deletion's base URL is %.128q, expected that of --base-url", firstURL))
	case r.options.BaseURL == "" && r.hasRelativeReference && r.hasAbsoluteReference:
		r.problems.AddProblem(r.baseURLs[firstURL], fmt.Errorf("a reference's base URL is %.128q, and others are relative, "+
			"so it may name another server; pass the exporting server's with --base-url", firstURL))
	}
}
