package maskstore_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const internalImportPrefix = "pickett.example/maskstore/internal/"

// importLayers lists the directories of internal, the lowest layer first. A package may import those of its own
// layer and of the lower ones. docs/architecture.md describes each directory.
var importLayers = [][]string{
	{"util"},
	{"pki", "monitor"},
	{"protocol", "cluster", "storage"},
	{"transport", "history"},
	{"coordinator"},
	{"records", "config"},
	{"server", "repair"},
	{"admin"},
	{"devcluster"},
	{"clinical", "testutil"},
	{"gateway"},
	{"harness"},
}

// upwardImports has the only import that may point to a higher layer: status reports the locks of bulk commands.
var upwardImports = map[string]string{"admin/status": "clinical/commandlock"}

func findImportLayer(t *testing.T, packagePath string) int {
	t.Helper()
	directory, _, _ := strings.Cut(packagePath, "/")
	layer := slices.IndexFunc(importLayers, func(names []string) bool { return slices.Contains(names, directory) })
	if layer < 0 {
		t.Fatalf("importLayers lacks the directory %q", directory)
	}
	return layer
}

// listInternalImports maps each source file under internal, except tests, to the internal packages that it imports.
func listInternalImports(t *testing.T) map[string][]string {
	t.Helper()
	imports := map[string][]string{}
	err := filepath.WalkDir("internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			if imported, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), internalImportPrefix); isInternal {
				imports[path] = append(imports[path], imported)
			}
		}
		return nil
	})
	if err != nil || len(imports) == 0 {
		t.Fatalf("found internal imports in %d files, with error %v", len(imports), err)
	}
	return imports
}

func TestImportsPointToLowerLayers(t *testing.T) {
	for path, imports := range listInternalImports(t) {
		importer := strings.TrimPrefix(filepath.ToSlash(filepath.Dir(path)), "internal/")
		for _, imported := range imports {
			if findImportLayer(t, imported) > findImportLayer(t, importer) && upwardImports[importer] != imported {
				t.Errorf("%s imports %s, which is in a higher layer", path, imported)
			}
		}
	}
}
