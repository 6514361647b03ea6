package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes an invalid record for the end of its manifest, and then deletes the table files of the later records.
// Its reader cannot continue after such a record, so this file decodes the framing, which is LevelDB's log format.
const (
	manifestBlockBytes = 32 << 10
	// A chunk's header has a checksum of 4 bytes, a length of 2 bytes and a type.
	chunkHeaderBytes = 7
	chunkTypeOffset  = 6
	// These types begin a record.
	fullChunkType  = 1
	firstChunkType = 2

	checksumMaskDelta = 0xa282ead8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// checkManifest returns an error if opening directory could delete table files other than those of an interrupted flush.
func checkManifest(directory string) error {
	names, err := vfs.Default.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	description, err := pebble.Peek(directory, vfs.Default)
	if err != nil {
		return err
	}
	if !description.Exists {
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
			return fmt.Errorf("its directory %s is damaged: it has table files, but no marker of a manifest", directory)
		}
		return nil
	}
	manifest, err := os.ReadFile(description.ManifestFilename)
	if err != nil {
		return err
	}
	durableBytes, isKnown := readDurableLength(description.ManifestFilename)
	if !isKnown { // Nothing then proves that an invalid end is that of an interrupted append.
		durableBytes = uint64(max(len(manifest), chunkHeaderBytes))
	}
	if err := checkManifestRecords(manifest, durableBytes); err != nil {
		return fmt.Errorf("its file %s is damaged: %w", description.ManifestFilename, err)
	}
	return nil
}

// checkManifestRecords accepts an invalid record only at the end, and after durableBytes.
// Each record is durable before the next one is written.
func checkManifestRecords(manifest []byte, durableBytes uint64) error {
	validBytes := 0
	for validBytes < len(manifest) {
		if remainingBytes := manifestBlockBytes - validBytes%manifestBlockBytes; remainingBytes < chunkHeaderBytes {
			validBytes += remainingBytes // padding
		} else if chunkBytes, isValid := measureChunk(manifest[validBytes:]); isValid {
			validBytes += chunkBytes
		} else {
			break
		}
	}
	if uint64(validBytes) < durableBytes {
		return fmt.Errorf("its valid records end at offset %d, expected %d", validBytes, durableBytes)
	}
	for offset := validBytes + 1; offset+chunkHeaderBytes <= len(manifest); offset++ {
		if chunkType := manifest[offset+chunkTypeOffset]; chunkType != fullChunkType && chunkType != firstChunkType {
			continue
		}
		if _, isValid := measureChunk(manifest[offset:]); isValid {
			return fmt.Errorf("the record at offset %d is invalid, and another follows at offset %d", validBytes, offset)
		}
	}
	return nil
}

// measureChunk returns the size of the chunk at the start of data, including its header.
func measureChunk(data []byte) (chunkBytes int, isValid bool) {
	if len(data) < chunkHeaderBytes {
		return 0, false
	}
	chunkBytes = chunkHeaderBytes + int(binary.LittleEndian.Uint16(data[crc32.Size:]))
	if chunkBytes > len(data) {
		return 0, false
	}
	checksum := crc32.Checksum(data[chunkTypeOffset:chunkBytes], castagnoliTable)
	return chunkBytes, bits.RotateLeft32(checksum, -15)+checksumMaskDelta == binary.LittleEndian.Uint32(data)
}
