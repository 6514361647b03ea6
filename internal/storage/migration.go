package storage

import (
	"fmt"
	"slices"
)

// migratingFormatVersion replaces the version of a manifest of format 1 before the first file is renamed. Release 0.1.0
// then refuses the directory, in which it would take the renamed segments for lost and drop them from the manifest.
const migratingFormatVersion = 1001

// migrateDirectory renames the files of format 1, whose numbers have 10 digits. Their contents are valid in format 2,
// except that an index file lacks the batch headers, so Replay scans each segment once.
//
// The names differ because a server bundle of format 1 contains an empty 0000000001.segment.
// Installing that bundle again would truncate a segment with the same name.
func (l *Log) migrateDirectory() error {
	if l.manifest.formatVersion > 1 {
		return nil
	}
	if isFromBundle, err := l.isBundleManifest(); err != nil {
		return err
	} else if isFromBundle {
		l.recovery.loss = fmt.Errorf("%w: %s has format 1 and lists no data, so it may be a copy from the server's bundle", ErrCorrupt, manifestNames[0])
	}
	if l.manifest.formatVersion == 1 { // A new directory has no manifest to convert.
		if err := l.writeManifest(encodeMigratingManifest(l.manifest)); err != nil {
			return err
		}
	}
	names, err := l.fileSystem.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		newName := "00" + name
		if _, ok := parseFileName(newName); !ok || slices.Contains(names, newName) {
			continue
		}
		if err := l.fileSystem.Rename(name, newName); err != nil {
			return err
		}
	}
	return l.fileSystem.SyncDirectory()
}

// encodeMigratingManifest returns m in format 1, with migratingFormatVersion.
func encodeMigratingManifest(m manifest) []byte {
	return appendManifestBody(byteOrder.AppendUint32(nil, migratingFormatVersion), m)
}

// isBundleManifest reports whether l.manifest may be the one in a server bundle of format 1.
// That lists one empty segment and claims to be complete, whichever disk it is copied to.
func (l *Log) isBundleManifest() (bool, error) {
	if !slices.Equal(l.manifest.segments, []manifestEntry{{1, unknownLength}}) {
		return false, nil
	}
	size, exists, err := getFileSize(l.fileSystem, "0000000001.segment")
	if err == nil && !exists { // An interrupted migration has renamed it.
		size, _, err = getFileSize(l.fileSystem, formatFileName(1, segmentSuffix))
	}
	return size == 0, err
}
