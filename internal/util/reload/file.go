package reload

import (
	"crypto/sha256"
	"os"
)

// File lets a poll skip the parsing of an unchanged file. Its methods must not be called concurrently.
type File struct {
	Path       string
	loadedHash [sha256.Size]byte // of the content with which load last succeeded
}

// LoadIfChanged passes the file's content to load and returns its results, unless load's last success had the same content.
func (f *File) LoadIfChanged(load func(content []byte) (changed bool, err error)) (changed bool, err error) {
	content, err := os.ReadFile(f.Path)
	hash := sha256.Sum256(content)
	if err != nil || hash == f.loadedHash {
		return false, err
	}
	if changed, err = load(content); err == nil {
		f.loadedHash = hash
	}
	return changed, err
}
