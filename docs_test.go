package maskstore_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	testCitationPattern   = regexp.MustCompile(`\b((?:Test|Fuzz|Benchmark)[A-Z]\w*)`)
	testDefinitionPattern = regexp.MustCompile(`(?m)^func ` + testCitationPattern.String() + `\(`)
	relativeLinkPattern   = regexp.MustCompile(`\]\(([^):#\s]+)[#)]`)
	headingLinkPattern    = regexp.MustCompile(`\]\(([^):#\s]*)#([^)]+)\)`)
	headingPattern        = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern    = regexp.MustCompile(`[^\w\- ]`)
)

// findNames maps the first group of each match of pattern to a file under root that has the suffix and contains it.
func findNames(t *testing.T, root, suffix string, pattern *regexp.Regexp) map[string]string {
	paths := map[string]string{}
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		contents, err := os.ReadFile(path)
		for _, match := range pattern.FindAllSubmatch(contents, -1) {
			paths[string(match[1])] = path
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func TestManualCitesOnlyExistingTests(t *testing.T) {
	definitions := findNames(t, ".", "_test.go", testDefinitionPattern)
	citationCount := 0
	for _, root := range []string{"README.md", "docs"} {
		for name, path := range findNames(t, root, ".md", testCitationPattern) {
			citationCount++
			if definitions[name] == "" {
				t.Errorf("%s cites %s, which no test file defines", path, name)
			}
		}
	}
	if citationCount == 0 {
		t.Error("the manual cites no test, expected those of docs/testing.md")
	}
}

func TestRelativeLinksNameExistingFiles(t *testing.T) {
	linkCount := 0
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md"} {
		paths, _ := filepath.Glob(pattern) // The patterns are valid.
		for _, path := range paths {
			contents, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, match := range relativeLinkPattern.FindAllStringSubmatch(string(contents), -1) {
				linkCount++
				if _, err := os.Stat(filepath.Join(filepath.Dir(path), match[1])); err != nil {
					t.Errorf("%s has a dead link: %v", path, err)
				}
			}
		}
	}
	if linkCount == 0 {
		t.Error("found no relative link, expected those of the README")
	}
}

func readPage(t *testing.T, path string) string {
	t.Helper()
	contents, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(contents)
}

func listManualPages(t *testing.T) []string {
	t.Helper()
	pages, _ := filepath.Glob("docs/*.md") // The patterns are valid.
	runbooks, _ := filepath.Glob("docs/runbooks/*.md")
	if len(pages) == 0 || len(runbooks) == 0 {
		t.Fatalf("found %d pages and %d runbooks, expected some of each", len(pages), len(runbooks))
	}
	return append(pages, runbooks...)
}

// listAnchors returns the URL fragments that Markdown renderers derive from the headings of page.
func listAnchors(page string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(page, -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestLinksOfTheManualNameExistingHeadings(t *testing.T) {
	for _, path := range append(listManualPages(t), "README.md", "CHANGELOG.md", "CONTRIBUTING.md") {
		for _, match := range headingLinkPattern.FindAllStringSubmatch(readPage(t, path), -1) {
			targetPath := path
			if match[1] != "" {
				targetPath = filepath.Join(filepath.Dir(path), match[1])
			}
			if !slices.Contains(listAnchors(readPage(t, targetPath)), match[2]) {
				t.Errorf("%s links to #%s, which is no heading of %s", path, match[2], targetPath)
			}
		}
	}
}

func TestReadmeLinksToEveryPageOfTheManual(t *testing.T) {
	readme := readPage(t, "README.md")
	for _, path := range listManualPages(t) {
		if !strings.Contains(readme, "("+filepath.ToSlash(path)+")") {
			t.Errorf("the index in README.md lacks %s", path)
		}
	}
}
