package records

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/sentinel"
)

// MaxActorBytes lets an actor and a certificate's ID share the 255 bytes of an announced patch's writer.
const MaxActorBytes = 190

// ErrInvalidActor is maskstore.ErrInvalidActor.
var ErrInvalidActor = sentinel.New("invalid actor")

// Author is one caller whose change a version includes, as the version's writer states it.
type Author struct {
	Client string `json:"client"`          // the ID in its certificate, or the writer that an import or a restore names
	Actor  string `json:"actor,omitempty"` // its WriteRequest.Actor
}

// ValidateActor returns an error that wraps ErrInvalidActor unless actor is short and printable.
func ValidateActor(actor string) error {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) }
	if len(actor) > MaxActorBytes || !utf8.ValidString(actor) || strings.ContainsFunc(actor, isUnprintable) {
		return fmt.Errorf("%w: it has %d bytes, expected at most %d bytes of printable UTF-8", ErrInvalidActor, len(actor), MaxActorBytes)
	}
	return nil
}

// formatAuthor is the writer of an announced patch. A certificate's ID has no space.
func formatAuthor(author Author) string {
	return strings.TrimSuffix(author.Client+" "+author.Actor, " ")
}

func parseAuthor(text string) (author Author) {
	author.Client, author.Actor, _ = strings.Cut(text, " ")
	return author
}

// attribution is the content of an envelope's extension:
//
//	format (1) | base (8) | has omitted authors (1) | for each author: length (1), client, length (1), actor
//
// An edit adds editTimeMarker (1) and its Unix time in seconds (8), because its version has no time of its own.
// Release 0.7.0 takes the marker for the length of a truncated author, and ignores the rest.
type attribution struct {
	// base is the start of the digest of the version that the writer has replaced, or 0 if it saw none.
	base              uint64
	authors           []Author
	hasOmittedAuthors bool
	editedAt          time.Time // zero unless the extension has it
}

const (
	attributionFormat      = 1
	attributionHeaderBytes = 10
	editTimeMarker         = 0xff
	editTimeBytes          = 1 + 8
)

func getDigestPrefix(version wire.Version) uint64 { return binary.BigEndian.Uint64(version.Digest[:]) }

// encodeAttribution returns the extension of plaintext, or nil if that would add nothing to its Writer.
// It omits the authors and the time if they do not fit beside a value of nearly the maximum size.
func encodeAttribution(plaintext envelope.Plaintext, base uint64, authors []Author, editedAt time.Time) []byte {
	if slices.Equal(authors, []Author{{Client: plaintext.Writer}}) {
		authors = nil
	}
	if base == 0 && len(authors) == 0 && editedAt.IsZero() {
		return nil
	}
	plaintext.Extension = make([]byte, attributionHeaderBytes)
	maxBytes := min(math.MaxUint16, wire.MaxStoredBytes-plaintext.GetSealedBytes())
	encoded := append(binary.BigEndian.AppendUint64([]byte{attributionFormat}, base), 0)
	for _, author := range authors {
		if len(encoded)+2+len(author.Client)+len(author.Actor) > maxBytes {
			encoded[attributionHeaderBytes-1] = 1
			break
		}
		encoded = append(append(encoded, byte(len(author.Client))), author.Client...)
		encoded = append(append(encoded, byte(len(author.Actor))), author.Actor...)
	}
	if !editedAt.IsZero() && len(encoded)+editTimeBytes <= maxBytes {
		encoded = binary.BigEndian.AppendUint64(append(encoded, editTimeMarker), uint64(editedAt.Unix()))
	}
	return encoded
}

// decodeAttribution names only the Writer if plaintext has no authors that this release can read.
func decodeAttribution(plaintext envelope.Plaintext) (decoded attribution) {
	input := cryptobyte.String(plaintext.Extension)
	var format, omissionFlag uint8
	if input.ReadUint8(&format) && format == attributionFormat && input.ReadUint64(&decoded.base) && input.ReadUint8(&omissionFlag) {
		decoded.hasOmittedAuthors = omissionFlag != 0
		var client, actor cryptobyte.String
		hasOnlyTime := func() bool { return len(input) == editTimeBytes && input[0] == editTimeMarker }
		for !hasOnlyTime() && input.ReadUint8LengthPrefixed(&client) && input.ReadUint8LengthPrefixed(&actor) {
			decoded.authors = append(decoded.authors, Author{string(client), string(actor)})
		}
		if hasOnlyTime() {
			decoded.editedAt = time.Unix(int64(binary.BigEndian.Uint64(input[1:])), 0)
		}
	}
	if len(decoded.authors) == 0 {
		decoded.authors = []Author{{Client: plaintext.Writer}}
	}
	return decoded
}
