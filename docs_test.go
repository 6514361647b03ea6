package maskstore_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	testCitationPattern   = regexp.MustCompile(`\b((?:Test|Fuzz|Benchmark)[A-Z]\w*)`)
	testDefinitionPattern = regexp.MustCompile(`(?m)^func ` + testCitationPattern.String() + `\(`)
	relativeLinkPattern   = regexp.MustCompile(`\]\(([^):#\s]+)[#)]`)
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
		t.Error("the manual cites no test, expected those of docs/guarantees.md")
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
