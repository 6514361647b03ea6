package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"pickett.example/maskstore/internal/util/atomicfile"
)

const (
	directoryMode  = 0o755
	publicFileMode = 0o644
	secretFileMode = 0o600

	configComment = "# Paths are relative to this file. docs/configuration.md describes every key.\n"
)

// fileSet collects files, by relative path, that are then created together.
type fileSet struct {
	files []file
	err   error // the first encoding error
}

type file struct {
	path string
	data []byte
	mode fs.FileMode
}

func (s *fileSet) addPublic(path string, data []byte) {
	s.files = append(s.files, file{path, data, publicFileMode})
}

func (s *fileSet) addSecret(path string, data []byte) {
	s.files = append(s.files, file{path, data, secretFileMode})
}

func (s *fileSet) addConfig(path string, configuration any) {
	text, err := toml.Marshal(configuration)
	s.err = errors.Join(s.err, err)
	s.addPublic(path, append([]byte(configComment), text...))
}

// createFiles durably creates the files in directory, in order. It never replaces a file.
func (s *fileSet) createFiles(directory string) error {
	if s.err != nil {
		return s.err
	}
	parents := map[string]bool{directory: true}
	for _, entry := range s.files {
		path := filepath.Join(directory, entry.path)
		if err := atomicfile.CreateDirectory(filepath.Dir(path), directoryMode); err != nil {
			return err
		}
		parents[filepath.Dir(path)] = true
		if err := atomicfile.Create(path, entry.data, entry.mode); err != nil {
			return err
		}
	}
	for parent := range parents {
		if err := atomicfile.SyncDirectory(parent); err != nil {
			return err
		}
	}
	return nil
}

// CheckAbsent returns an error that wraps fs.ErrExist if any of the paths exists.
func CheckAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w; nothing was written", path, fs.ErrExist)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
