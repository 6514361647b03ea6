package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pickett.example/maskstore/internal/atomicfile"
	"pickett.example/maskstore/internal/pki"
)

// InstallBundle copies the files of the bundle in source that destination lacks. A file that exists
// is never replaced, because it may be newer: a renewed certificate, a rotated secret or an edited
// configuration. It returns the names of the existing files that differ from the bundle's.
//
// Subdirectories are not copied. They hold a host's own data and state, which are valid only where they were written.
func InstallBundle(source, destination string) (keptNames []string, err error) {
	if _, err := os.Stat(filepath.Join(source, CAFileName)); err != nil {
		return nil, fmt.Errorf("%s is not a bundle: %w", source, err)
	}
	if CheckAbsent(filepath.Join(source, AdminConfigFileName)) != nil {
		return nil, fmt.Errorf("%s is the administrator's directory, expected the bundle of one host", source)
	}
	entries, err := os.ReadDir(source)
	if err != nil {
		return nil, err
	}
	var missing []file
	for _, entry := range entries {
		if entry.IsDir() {
			continue
		}
		path := filepath.Join(destination, entry.Name())
		data, err := os.ReadFile(filepath.Join(source, entry.Name()))
		if err != nil {
			return nil, err
		}
		switch existing, err := os.ReadFile(path); {
		case errors.Is(err, fs.ErrNotExist):
			missing = append(missing, file{path, data, secretFileMode}) // The transfer to this host may have lost the modes.
		case err != nil:
			return nil, err
		case !bytes.Equal(existing, data):
			if err := checkSameHost(path, data); err != nil {
				return nil, fmt.Errorf("%w; nothing was copied", err)
			}
			keptNames = append(keptNames, entry.Name())
		}
	}
	if err := os.MkdirAll(destination, directoryMode); err != nil {
		return nil, err
	}
	for _, entry := range missing {
		if err := atomicfile.Write(entry.path, entry.data, entry.mode); err != nil {
			return nil, err
		}
	}
	return keptNames, atomicfile.SyncDirectory(filepath.Dir(filepath.Clean(destination)))
}

// checkSameHost returns an error if the installed file at path, which differs from the bundle's, shows another cluster or host.
func checkSameHost(path string, bundled []byte) error {
	if filepath.Base(path) == CAFileName {
		return fmt.Errorf("%s belongs to another cluster", path)
	}
	if identity, _, err := pki.ParseCertificate(bundled); err == nil {
		return CheckCertificateDestination(path, identity)
	}
	return nil
}
