package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// InstallBundle copies the files of the bundle in source that destination lacks. A file that exists
// is never replaced, because it may be newer: a renewed certificate, a rotated secret or an edited
// configuration. It returns the names of the existing files that differ from the bundle's.
// Only a gateway's first installation copies its token file, whose deletion is a revocation.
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
		case errors.Is(err, fs.ErrNotExist) && entry.Name() == GatewayTokenFileName:
			if !hasGatewayCertificate(destination) { // It is written first, so that an interrupted installation can be repeated.
				missing = slices.Insert(missing, 0, file{path, data, secretFileMode})
			}
		case errors.Is(err, fs.ErrNotExist):
			missing = append(missing, file{path, data, secretFileMode}) // The transfer to this host may have lost the modes.
		case err != nil:
			return nil, err
		case !bytes.Equal(existing, data):
			if entry.Name() == CAFileName {
				return nil, fmt.Errorf("%s belongs to another cluster; nothing was copied", path)
			}
			keptNames = append(keptNames, entry.Name())
		}
	}
	if err := checkSameHost(source, destination); err != nil {
		return nil, fmt.Errorf("%w; nothing was copied", err)
	}
	if err := atomicfile.CreateDirectory(destination, directoryMode); err != nil {
		return nil, err
	}
	for _, entry := range missing {
		if err := atomicfile.Write(entry.path, entry.data, entry.mode); err != nil {
			return nil, err
		}
	}
	return keptNames, nil
}

// hasGatewayCertificate ignores a private key, which cert request may have created before the first installation.
func hasGatewayCertificate(directory string) bool {
	return CheckAbsent(filepath.Join(directory, string(KindGateway)+certificateExtension)) != nil
}

// checkSameHost returns an error if destination has another host's certificate, or a file of another kind of host.
func checkSameHost(source, destination string) error {
	for _, kind := range slices.Sorted(maps.Keys(roleByKind)) {
		certificateName := string(kind) + certificateExtension
		bundled, err := os.ReadFile(filepath.Join(source, certificateName))
		if errors.Is(err, fs.ErrNotExist) {
			for _, name := range []string{certificateName, kind.GetKeyFileName(), kind.GetConfigFileName()} {
				if path := filepath.Join(destination, name); CheckAbsent(path) != nil && CheckAbsent(filepath.Join(source, name)) == nil {
					return fmt.Errorf("%s belongs to another host, because %s is not a %s bundle", path, source, kind)
				}
			}
			continue
		} else if err != nil {
			return err
		}
		identity, _, err := pki.ParseCertificate(bundled)
		if err != nil {
			return fmt.Errorf("%s: %w", filepath.Join(source, certificateName), err)
		}
		if err := CheckCertificateDestination(filepath.Join(destination, certificateName), identity); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
