package revocation

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster/signing"
)

// An old copy of the administrator's directory may sign a list that lacks earlier entries. So no list
// replaces another: a host keeps the union, as the concatenation of the signed documents that contribute to it.
const maxMergedDocumentCount = 64

// SignList returns a signed list that aliases no field of spec.
func SignList(spec List, key ed25519.PrivateKey) (*List, error) {
	document := List{Version: spec.Version}
	document.addEntries(spec.Serials, spec.Sites)
	signed, err := document.encodeMessage()
	if err == nil {
		signed, err = listFormat.AppendSignature(signed, key)
	}
	if err != nil {
		return nil, fmt.Errorf("revocation list: %w", err)
	}
	return ParseList(signed, key.Public().(ed25519.PublicKey))
}

// ParseList verifies and decodes one or more signed documents. The result does not alias signed.
func ParseList(signed []byte, key ed25519.PublicKey) (*List, error) {
	if len(signed) == 0 || len(signed) > MaxListBytes {
		return nil, fmt.Errorf("revocation list has %d bytes, expected 1 to %d", len(signed), MaxListBytes)
	}
	var documents []*List
	for lines := range slices.Chunk(bytes.SplitAfterN(signed, []byte("\n"), maxMergedDocumentCount*signing.LineCount), signing.LineCount) {
		document := &List{signed: slices.Concat(lines...)}
		if len(document.signed) == 0 {
			break
		}
		decoded, err := decodeList(document.signed, key)
		if err != nil {
			return nil, fmt.Errorf("revocation list: %w", err)
		}
		if decoded.Version == 0 {
			return nil, errors.New("revocation list: version is 0, expected at least 1")
		}
		document.Version, document.documents = decoded.Version, []*List{document}
		document.addEntries(decoded.Serials, decoded.Sites)
		document.indexEntries()
		documents = append(documents, document)
	}
	return uniteDocuments(documents), nil
}

// Merge returns the union of both lists, which is r itself if other adds nothing.
// It also returns r if the documents do not fit in one list; the administrator then signs their union.
func (r *List) Merge(other *List) *List {
	if r == nil || other == nil || bytes.Equal(r.signed, other.signed) {
		return cmp.Or(r, other)
	}
	documents := slices.Clone(r.documents)
	for _, candidate := range other.documents {
		if !slices.ContainsFunc(documents, func(held *List) bool { return held.supersedesDocument(candidate) }) {
			documents = append(slices.DeleteFunc(documents, candidate.supersedesDocument), candidate)
		}
	}
	if slices.Equal(documents, r.documents) || len(documents) > maxMergedDocumentCount {
		return r
	}
	if union := uniteDocuments(documents); len(union.signed) <= MaxListBytes {
		return union
	}
	return r
}

// IsSingleDocument reports whether r is one signed document, and not the union of several.
func (r *List) IsSingleDocument() bool { return len(r.documents) == 1 }

func (r *List) supersedesDocument(other *List) bool {
	return r.Version >= other.Version && other.CountMissing(r) == 0
}

func uniteDocuments(documents []*List) *List {
	if len(documents) == 1 {
		return documents[0]
	}
	union := &List{documents: documents}
	for _, document := range documents {
		union.addEntries(document.Serials, document.Sites)
		union.signed = append(union.signed, document.signed...)
		union.Version = max(union.Version, document.Version)
	}
	union.Version = union.computeVersion(union.Version)
	union.indexEntries()
	return union
}

// SignUnion returns one signed document with the entries of r and the given ones. That may be r itself.
func (r *List) SignUnion(serials []string, sites []Site, key ed25519.PrivateKey) (*List, error) {
	spec := List{Version: 1}
	spec.addEntries(serials, sites)
	isSigned := r == nil || (r.IsSingleDocument() && r.Version >= r.computeVersion(0))
	addsEntries := spec.CountMissing(r) > 0
	if isSigned && !addsEntries {
		return r, nil
	}
	spec.addEntries(r.Subtract(nil))
	spec.Version = spec.computeVersion(r.GetVersion()) + 1 // above that of the same entries in several documents
	return SignList(spec, key)
}

// computeVersion returns a version above previousVersion: the sum of a 32-bit hash of each entry. Hosts exchange
// lists only if their versions differ, and a counter would repeat in two copies of the administrator's directory.
func (r *List) computeVersion(previousVersion uint64) uint64 {
	var sum uint64
	addEntry := func(entry string) {
		digest := sha256.Sum256([]byte(entry))
		sum += 1 + uint64(binary.BigEndian.Uint32(digest[:]))
	}
	for _, entry := range r.Serials {
		addEntry(entry)
	}
	for _, entry := range r.Sites {
		addEntry(fmt.Sprint(entry.Site, "/", entry.IssuedBefore.Unix()))
	}
	return max(sum, previousVersion+1)
}

// addEntries keeps the entries sorted and distinct.
func (r *List) addEntries(serials []string, sites []Site) {
	r.Serials, r.Sites = append(r.Serials, serials...), append(r.Sites, sites...)
	slices.Sort(r.Serials)
	slices.SortFunc(r.Sites, compareSites)
	r.Serials = slices.Compact(r.Serials)
	r.Sites = slices.CompactFunc(r.Sites, func(a, b Site) bool { return compareSites(a, b) == 0 })
}

func compareSites(a, b Site) int {
	return cmp.Or(cmp.Compare(a.Site, b.Site), a.IssuedBefore.Compare(b.IssuedBefore))
}

// Subtract returns the entries of r that other lacks.
func (r *List) Subtract(other *List) (serials []string, sites []Site) {
	if r == nil || r == other {
		return nil, nil
	}
	other = cmp.Or(other, &List{})
	return slices.DeleteFunc(slices.Clone(r.Serials), other.hasEntry), slices.DeleteFunc(slices.Clone(r.Sites), func(entry Site) bool {
		_, isListed := slices.BinarySearchFunc(other.Sites, entry, compareSites)
		return isListed
	})
}

// CountMissing returns the number of entries of r that other lacks.
func (r *List) CountMissing(other *List) int {
	serials, sites := r.Subtract(other)
	return len(serials) + len(sites)
}
