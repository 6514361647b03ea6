package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A manifest alone cannot show that its end is lost. So each has a length file with the size of its durable records:
//
//	format version(4) length(8) checksum(4)
const (
	lengthFilePrefix    = "LENGTH-"
	lengthFormatVersion = 1
)

func isManifestPath(path string) bool { return strings.HasPrefix(filepath.Base(path), "MANIFEST-") }

func getLengthPath(manifestPath string) string {
	return filepath.Join(filepath.Dir(manifestPath), lengthFilePrefix+filepath.Base(manifestPath))
}

func encodeLength(length uint64) []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, lengthFormatVersion), length)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

// readDurableLength returns false if the length file is damaged or absent, as in an archive of release 0.6.0.
func readDurableLength(manifestPath string) (length uint64, isKnown bool) {
	data, _ := os.ReadFile(getLengthPath(manifestPath))
	if len(data) != len(encodeLength(0)) {
		return 0, false
	}
	length = binary.BigEndian.Uint64(data[4:])
	return length, bytes.Equal(data, encodeLength(length))
}

// manifestFile is a new manifest. Pebble acts on a record only after Sync has returned, and so after the length file covers it.
type manifestFile struct {
	vfs.File
	lengthFile vfs.File
}

// Sync overwrites the length file, which needs no free space.
func (f manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if _, err := f.lengthFile.WriteAt(encodeLength(uint64(info.Size())), 0); err != nil {
		return err
	}
	return f.lengthFile.Sync()
}

func (f manifestFile) Close() error { return errors.Join(f.File.Close(), f.lengthFile.Close()) }
