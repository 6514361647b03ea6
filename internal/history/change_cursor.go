package history

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/sentinel"
)

const changeCursorFormat = 1

var (
	// ErrInvalidCursor is maskstore.ErrInvalidCursor.
	ErrInvalidCursor = sentinel.New("the cursor is not one of this cluster's change feed")
	// ErrCursorExpired is maskstore.ErrCursorExpired.
	ErrCursorExpired = sentinel.New("the cursor is older than the archives' retention")
)

// ChangeCursor is a consumer's position in the change feed. Consumers store its text, so its JSON keys are frozen.
type ChangeCursor struct {
	Format    int    `json:"f"`
	ClusterID string `json:"c"`
	// Since is the time before which every acknowledged write has been returned, or has been in a reported gap.
	Since time.Time `json:"s"`
	// RecoveredEpoch is that of the last recovery which the consumer has been told about.
	RecoveredEpoch uint64                 `json:"r,omitempty"`
	Positions      map[string]LogPosition `json:"p,omitempty"` // by agent ID
	// Pending has changed records whose keys were unreadable.
	Pending []wire.RecordID `json:"u,omitempty"`
}

// LogPosition is a position in the change log of one archive.
type LogPosition struct {
	// InstanceID changes at each start of the archive, which may then have lost the end of its log, or have another one.
	InstanceID uint64 `json:"i"`
	Position   int64  `json:"p"`
}

// Encode returns a text that needs no escaping in a URL.
func (c ChangeCursor) Encode() string {
	c.Format = changeCursorFormat
	encoded, _ := json.Marshal(c) // It has no value that JSON lacks.
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// ParseChangeCursor takes a result of Encode. An error wraps ErrInvalidCursor.
func ParseChangeCursor(text, clusterID string) (cursor ChangeCursor, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	end := len(encoded) - crc32.Size
	isIntact := err == nil && end > 0 && crc32.ChecksumIEEE(encoded[:end]) == binary.BigEndian.Uint32(encoded[end:])
	switch {
	case !isIntact || json.Unmarshal(encoded[:end], &cursor) != nil || cursor.Since.IsZero():
		return ChangeCursor{}, fmt.Errorf("%w: its text is damaged", ErrInvalidCursor)
	case cursor.Format != changeCursorFormat:
		return ChangeCursor{}, fmt.Errorf("%w: it has format %d, expected %d", ErrInvalidCursor, cursor.Format, changeCursorFormat)
	case cursor.ClusterID != clusterID:
		return ChangeCursor{}, fmt.Errorf("%w: it belongs to cluster %q, expected %q", ErrInvalidCursor, cursor.ClusterID, clusterID)
	}
	return cursor, nil
}
