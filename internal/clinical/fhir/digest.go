package fhir

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/util/rawjson"
)

// Digest identifies a version of a resource. Whitespace, member order and escapes do not affect it.
// The zero Digest means that there is no resource.
type Digest struct {
	Content [12]byte // of everything but the member meta, in the canonical form of RFC 8785
	Meta    [4]byte  // zero if the resource has no meta
	// Notation covers the digits of the numbers, which the canonical form rounds: in FHIR, 0.010 differs from 0.01.
	// It is zero if the resource has no number, and in a ledger of format 1.
	Notation uint32
}

// IsZero reports whether d means that there is no resource.
func (d Digest) IsZero() bool { return d == Digest{} }

// HasSameContent reports whether two versions differ at most in meta.
func (d Digest) HasSameContent(other Digest) bool {
	return d.Content == other.Content && (d.Notation == other.Notation || d.Notation == 0 || other.Notation == 0)
}

// IsSameVersion is equality, except that an unknown Notation matches any.
func (d Digest) IsSameVersion(other Digest) bool {
	return d.HasSameContent(other) && d.Meta == other.Meta
}

func (d Digest) String() string {
	text := hex.EncodeToString(append(d.Content[:], d.Meta[:]...))
	if d.Notation == 0 {
		return text
	}
	return fmt.Sprintf("%s%08x", text, d.Notation)
}

// canonicalizeResource validates text as JSON, including UTF-8 and unique member names.
// It returns the members in canonical form.
func canonicalizeResource(text []byte) (rawjson.Object, Digest, error) {
	canonical := jsontext.Value(bytes.Clone(text))
	if err := canonical.Canonicalize(); err != nil {
		return nil, Digest{}, err
	}
	digest := Digest{Notation: hashNotation(text)}
	members, hash := rawjson.SplitObject(canonical), sha256.New()
	for _, m := range members {
		if m.Name == "meta" {
			sum := sha256.Sum256(m.Value)
			copy(digest.Meta[:], sum[:])
		} else {
			hash.Write(rawjson.QuoteString(m.Name))
			hash.Write(m.Value)
		}
	}
	copy(digest.Content[:], hash.Sum(nil))
	return members, digest, nil
}

var decoderPool = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// hashNotation returns Digest.Notation of text, which is valid JSON. A sum does not depend on the order of members.
func hashNotation(text []byte) (notation uint32) {
	decoder := decoderPool.Get().(*jsontext.Decoder)
	defer decoderPool.Put(decoder)
	decoder.Reset(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	var sum uint32
	for {
		token, err := decoder.ReadToken()
		if err != nil { // the end of text
			return notation
		}
		if token.Kind() != '0' {
			continue
		}
		if pointer := decoder.StackPointer(); !jsontext.Pointer("/meta").Contains(pointer) {
			sum += uint32(xxh3.HashString(string(pointer) + " " + token.String()))
			notation = max(sum, 1)
		}
	}
}

// paddedNumberPattern matches a decimal with a trailing zero that no program adds when it reformats a number, as in 0.50.
var paddedNumberPattern = regexp.MustCompile(`[:,\[]\s*-?\d+\.\d+0\s*[,\]}]`)

var stringPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// HasPaddedNumber reports whether the writer of resource has evidently chosen the precision of its numbers.
func HasPaddedNumber(resource []byte) bool {
	return paddedNumberPattern.Match(stringPattern.ReplaceAll(resource, nil))
}
