package cluster

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// compressedMapHeader precedes a Zstandard frame that contains a signed map.
	compressedMapHeader = "maskstore-map-zstd/1\n"
	// minCompressedMapBytes is the size below which a map takes only a few datagrams anyway.
	minCompressedMapBytes = 8 << 10
	// mapWindowBytes lets the previous servers of the largest maps refer to the current ones.
	mapWindowBytes = 1 << 20
)

// WireForm returns the signed document for a transfer, compressed if it is large. The caller must not modify it.
func (m *Map) WireForm() []byte { return m.getWireForm() }

// newWireFormCache returns a function that compresses signed on its first call.
// Until the upgrade to ballots is finished, a recipient may run release 0.4.0, which cannot decompress.
func newWireFormCache(signed []byte, usesBallots bool) func() []byte {
	return sync.OnceValue(func() []byte {
		if !usesBallots {
			return signed
		}
		return compressMap(signed)
	})
}

// compressMap returns a small document unchanged.
func compressMap(document []byte) []byte {
	if len(document) < minCompressedMapBytes {
		return document
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(mapWindowBytes))
	if err != nil {
		panic(err) // The options are constants.
	}
	return encoder.EncodeAll(document, []byte(compressedMapHeader))
}

// decompressMap returns the signed map in a result of WireForm.
// Any server can send document, and the signature is checked only afterwards, so the output is bounded.
func decompressMap(document []byte) ([]byte, error) {
	frame, isCompressed := bytes.CutPrefix(document, []byte(compressedMapHeader))
	if !isCompressed {
		return document, nil
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxMapBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(frame, nil)
}
