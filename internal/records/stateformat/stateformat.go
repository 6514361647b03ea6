// Package stateformat frames the values of the records that import, restore and erase keep for themselves.
package stateformat

import (
	"bytes"
	"encoding/gob"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The first byte of a value is its format. A gob stream follows, which every format but the first compresses with zstd.
const (
	First   = 1
	Current = 4
	// Format 5 has the layout of Current, and only kept release 0.6.0 from some shards.
	// Coverage has that layout too. Import's registry has it, which every command of import reads first,
	// so that release 0.7.0 changes no list that has coverage.
	Coverage = 6
)

// maxStateBytes limits the decompressed size of a value.
const maxStateBytes = 64 << 20

// No call can fail with these options.
var (
	compressor, _ = zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20))
	// entropyCompressor also compresses the blocks without repetitions, which compressor copies.
	entropyCompressor, _ = zstd.NewWriter(nil, zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxStateBytes))
)

// DecodeValue passes the gob stream of value to decode, and returns the stream's size.
func DecodeValue(value []byte, decode func(format byte, decoder *gob.Decoder) error) (encodedBytes int, err error) {
	if len(value) == 0 || value[0] < First || value[0] > Coverage {
		return 0, fmt.Errorf("the value does not begin with a format version from %d to %d", First, Coverage)
	}
	format, encoded := value[0], value[1:]
	if format != First {
		if encoded, err = decompressor.DecodeAll(encoded, nil); err != nil {
			return 0, err
		}
	}
	return len(encoded), decode(format, gob.NewDecoder(bytes.NewReader(encoded)))
}

// EncodeValue returns a value in the current format.
func EncodeValue(stored any) ([]byte, error) { return EncodeFormat(stored, Current) }

// EncodeFormat returns a value in format, which is Current or Coverage.
func EncodeFormat(stored any, format byte) ([]byte, error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(stored); err != nil {
		return nil, err
	}
	if encoded.Len() > maxStateBytes {
		return nil, fmt.Errorf("the state has %d bytes, expected at most %d", encoded.Len(), maxStateBytes)
	}
	value := compressor.EncodeAll(encoded.Bytes(), []byte{format})
	if len(value) > wire.MaxValueBytes { // Removing a repeated field from a state that has fitted can cause this.
		value = entropyCompressor.EncodeAll(encoded.Bytes(), value[:1])
	}
	return value, nil
}
