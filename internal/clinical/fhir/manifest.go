package fhir

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxManifestBytes is enough for about 30,000 files with signed URLs.
const maxManifestBytes = 16 << 20

// Manifest is a FHIR Bulk Data manifest, with the local copies of its files.
type Manifest struct {
	TransactionTime time.Time
	Request         Request
	Paths           []string // of the output, error and outcome files
	DeletedPaths    []string
	Files           map[string]ManifestFile // by path
}

// ManifestFile is what a manifest says about one file.
type ManifestFile struct {
	URL   string `json:"url"`
	Type  string `json:"type"`  // of every line; empty if it is unknown
	Count *int64 `json:"count"` // of the lines; nil if it is unknown
	// FileSize is the number of bytes as a JSON number or string, or empty.
	FileSize jsontext.Value `json:"fileSize"`
}

// getSizeBytes returns 0 unless FileSize is an integer.
func (f ManifestFile) getSizeBytes() int64 {
	sizeBytes, err := strconv.ParseInt(strings.Trim(string(f.FileSize), `"`), 10, 64)
	if err != nil {
		return 0
	}
	return sizeBytes
}

// manifestJSON has the members of a manifest that import uses.
type manifestJSON struct {
	TransactionTime string          `json:"transactionTime"`
	Request         string          `json:"request"`
	Output          *[]ManifestFile `json:"output"`
	Deleted         []ManifestFile  `json:"deleted"`
	Error           []ManifestFile  `json:"error"`
	Outcome         []ManifestFile  `json:"outcome"` // the name of error from version 4 of the Bulk Data guide
	OrganizedBy     string          `json:"outputOrganizedBy"`
	Link            []struct {
		Relation string `json:"relation"`
	} `json:"link"`
	OtherMembers map[string]jsontext.Value `json:",embed"`
}

// descriptiveMembers are the other members of a manifest that are known to say nothing about missing resources.
var descriptiveMembers = []string{
	"extension", "manifestType", "message", "outputFormat", "outputOrganizedByDetail", "requiresAccessToken", "secure",
}

// checkOtherMembers refuses an unknown member that has content, because it may say that the export is partial.
func checkOtherMembers(members map[string]jsontext.Value) error {
	for _, name := range slices.Sorted(maps.Keys(members)) {
		value := members[name]
		isEmpty := value.Kind() == 'n' || (value.Kind() == '[' && value[1:].Kind() == ']')
		isDescriptive := slices.ContainsFunc(descriptiveMembers, func(known string) bool { return strings.EqualFold(known, name) })
		if !isEmpty && !isDescriptive {
			return fmt.Errorf("the member %.64q is unknown, and may say that the export is partial; "+
				"if the server's manual rules that out, remove the member from the saved manifest", name)
		}
	}
	return nil
}

// LoadManifest reads a manifest, and finds its files in the manifest's directory. It downloads nothing.
// baseURL is that of the exporting server, or empty if it is unknown.
func LoadManifest(manifestPath, baseURL string) (Manifest, error) {
	file, err := os.Open(manifestPath)
	if err != nil {
		return Manifest{}, err
	}
	defer file.Close()
	manifest, err := parseManifest(file, filepath.Dir(manifestPath), baseURL)
	if err != nil {
		return Manifest{}, fmt.Errorf("manifest %s: %w", manifestPath, err)
	}
	return manifest, nil
}

func decodeManifest(input io.Reader) (decoded manifestJSON, err error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxManifestBytes+1))
	if err != nil {
		return decoded, err
	}
	if len(text) > maxManifestBytes {
		return decoded, fmt.Errorf("the file has more than %d bytes", maxManifestBytes)
	}
	// A member such as "Deleted" must not be ignored as an unknown one.
	if err := json.Unmarshal(text, &decoded, json.MatchCaseInsensitiveNames(true)); err != nil {
		return decoded, fmt.Errorf("expected the JSON body of the export's status response: %w", err)
	}
	if decoded.Output == nil {
		return decoded, errors.New("the member output is missing, expected the JSON body of the export's status response")
	}
	for _, link := range decoded.Link {
		if link.Relation == "next" {
			return decoded, errors.New("the manifest links to a next page, so it lists only a part of the export; " +
				"export without allowPartialManifests")
		}
	}
	return decoded, cmp.Or(checkOrganization("outputOrganizedBy", decoded.OrganizedBy), checkOtherMembers(decoded.OtherMembers))
}

func parseManifest(input io.Reader, directory, baseURL string) (manifest Manifest, err error) {
	decoded, err := decodeManifest(input)
	if err != nil {
		return manifest, err
	}
	if manifest.TransactionTime, err = parseRequiredTime("transactionTime", decoded.TransactionTime); err != nil {
		return manifest, err
	}
	if manifest.Request, err = parseRequest(decoded.Request, baseURL); err != nil {
		return manifest, fmt.Errorf("request: %w", err)
	}
	manifest.Files = map[string]ManifestFile{}
	outputPaths, outputErr := manifest.addFiles(directory, "output", *decoded.Output)
	errorPaths, errorErr := manifest.addFiles(directory, "error", decoded.Error)
	outcomePaths, outcomeErr := manifest.addFiles(directory, "outcome", decoded.Outcome)
	deletedPaths, deletedErr := manifest.addFiles(directory, "deleted", decoded.Deleted)
	manifest.Paths = slices.Concat(outputPaths, errorPaths, outcomePaths)
	manifest.DeletedPaths = deletedPaths
	return manifest, errors.Join(outputErr, errorErr, outcomeErr, deletedErr)
}

// addFiles returns the local paths of files, which are the elements of the manifest's member.
func (m *Manifest) addFiles(directory, member string, files []ManifestFile) (paths []string, err error) {
	for index, file := range files {
		localPath, err := findLocalFile(directory, member, file.URL)
		if err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", member, index, err)
		}
		if _, isRepeated := m.Files[localPath]; isRepeated {
			return nil, fmt.Errorf("%s[%d]: an earlier url also ends in the name of %q, so one download may have "+
				"replaced the other; save both files, and put their relative paths in url", member, index, localPath)
		}
		m.Files[localPath] = file
		paths = append(paths, localPath)
	}
	return paths, nil
}

// findLocalFile returns the one file in directory, or in its subdirectory member, that was downloaded from fileURL.
// Its errors omit fileURL, whose query may have an access token.
func findLocalFile(directory, member, fileURL string) (string, error) {
	parsed, err := url.Parse(fileURL)
	if err != nil {
		return "", fmt.Errorf("url is invalid: %w", errors.Unwrap(err))
	}
	name := parsed.Path
	if parsed.IsAbs() {
		name = path.Base(name)
	}
	if !filepath.IsLocal(name) || name == "." {
		return "", fmt.Errorf("url has the path %.128q, expected a file in the manifest's directory", name)
	}
	var matches []string
	for _, subdirectory := range []string{"", member} {
		for _, suffix := range []string{"", ".gz", ".ndjson", ".ndjson.gz"} {
			candidate := filepath.Join(directory, subdirectory, name+suffix)
			if info, err := os.Stat(candidate); err == nil && !info.IsDir() {
				matches = append(matches, candidate)
			}
		}
	}
	switch len(matches) {
	case 0:
		return "", fmt.Errorf("the file %.256q is missing; download each url into the manifest's directory",
			filepath.Join(directory, name))
	case 1:
		return matches[0], nil
	}
	return "", fmt.Errorf("both %q and %q match url; remove one", matches[0], matches[1])
}

// parseRequiredTime parses text, the value of the member or parameter called name.
func parseRequiredTime(name, text string) (time.Time, error) {
	instant, err := ParseTime(text)
	if err != nil {
		return time.Time{}, fmt.Errorf("%s is %.64q, expected a time with a zone, such as 2027-01-31T08:00:00Z", name, text)
	}
	return instant, nil
}
