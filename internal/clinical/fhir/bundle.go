package fhir

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

// sourceURLPrefix begins the fullUrl of every imported entry. FHIR resolves a relative reference
// against the base of its entry's fullUrl, so each source's Medication/1 is a different resource.
// RFC 6761 reserves the domain, so it never resolves.
const sourceURLPrefix = "https://maskstore.invalid/"

// FormatFullURL returns the fullUrl of the resource that source calls name.
func FormatFullURL(source string, name Name) string {
	return sourceURLPrefix + source + "/" + string(name)
}

// IsSourceURL reports whether url is in the form of FormatFullURL.
func IsSourceURL(url string) bool { return strings.HasPrefix(url, sourceURLPrefix) }

// A Patient whose id a patient map has replaced has the fullUrl SOURCE/mapped/SOURCE_ID/Patient/ID, because FHIR
// requires a fullUrl to end in the id. A patient that the map lacks is SOURCE/unmapped/Patient/SOURCE_ID.
const (
	mappedSegment   = "mapped"
	unmappedSegment = "unmapped"
)

// Bundle is a list. It preserves the members and entries that it does not interpret.
type Bundle struct {
	Entries []*Entry
	members rawjson.Object // without entry
}

// NewBundle returns an empty collection.
func NewBundle() *Bundle {
	return &Bundle{members: rawjson.Object{
		{Name: "resourceType", Value: rawjson.QuoteString("Bundle")},
		{Name: "type", Value: rawjson.QuoteString("collection")},
	}}
}

// ParseBundle returns nil unless value is a FHIR Bundle in JSON.
func ParseBundle(value jsontext.Value) *Bundle {
	if !value.IsValid() {
		return nil
	}
	members := rawjson.SplitObject(value)
	entries := members.GetValue("entry")
	if members.GetString("resourceType") != "Bundle" || entries.Kind() == '{' {
		return nil
	}
	bundle := &Bundle{members: slices.DeleteFunc(members, func(m rawjson.Member) bool { return m.Name == "entry" })}
	for entry := range rawjson.IterateElements(entries) {
		if entry.Kind() != '{' {
			return nil
		}
		bundle.Entries = append(bundle.Entries, &Entry{members: rawjson.SplitObject(entry)})
	}
	return bundle
}

// Encode returns the Bundle as JSON. FHIR has no empty arrays, so an empty list has no member entry.
func (b *Bundle) Encode() []byte {
	capacity := bundleOverheadBytes
	for _, entry := range b.Entries {
		capacity += entryOverheadBytes + len(entry.members.GetValue("fullUrl")) + len(entry.GetResource())
	}
	text := b.members.AppendMembers(append(make([]byte, 0, capacity), '{'))
	separator := `,"entry":[{`
	for _, entry := range b.Entries {
		text, separator = entry.members.AppendMembers(append(text, separator...)), "},{"
	}
	if len(b.Entries) > 0 {
		text = append(text, "}]"...)
	}
	return append(text, '}')
}

const (
	bundleOverheadBytes = len(`{"resourceType":"Bundle","type":"collection","entry":[]}`) - len(",")
	entryOverheadBytes  = len(`{"fullUrl":"","resource":},`)
)

// AddEntryBytes returns the size of a new Bundle after one more entry. bundleBytes is 0 before the first.
func AddEntryBytes(bundleBytes int, fullURL string, resource []byte) int {
	return max(bundleBytes, bundleOverheadBytes) + entryOverheadBytes + len(fullURL) + len(resource)
}

// Entry is one entry of a Bundle. The zero Entry is empty.
type Entry struct {
	members     rawjson.Object
	description *Description // computed on first use
}

// NewEntry returns an entry of a client.
func NewEntry(fullURL string, resource []byte) *Entry {
	return &Entry{members: rawjson.Object{
		{Name: "fullUrl", Value: rawjson.QuoteString(fullURL)},
		{Name: "resource", Value: resource},
	}}
}

// GetFullURL returns "" if the entry has none.
func (e *Entry) GetFullURL() string { return e.members.GetString("fullUrl") }

// GetSourceURL returns FormatFullURL of the arguments of SetSource, or "" if the entry's fullUrl names no source.
func (e *Entry) GetSourceURL() string {
	fullURL := e.GetFullURL()
	path, ok := strings.CutPrefix(fullURL, sourceURLPrefix)
	if !ok {
		return ""
	}
	source, path, _ := strings.Cut(path, "/")
	if path, ok = strings.CutPrefix(path, mappedSegment+"/"); ok {
		sourceID, _, _ := strings.Cut(path, "/")
		return FormatFullURL(source, Name(patientType+"/"+sourceID))
	}
	return fullURL
}

// HasSource reports whether the entry's fullUrl names a source.
func (e *Entry) HasSource() bool { return e.GetSourceURL() != "" }

// HasForeignURL reports whether the entry has a fullUrl that a client has chosen.
func (e *Entry) HasForeignURL() bool { return e.GetFullURL() != "" && !e.HasSource() }

// EncodeOtherMembers returns what a client has put beside fullUrl and resource, as a JSON object, or nil.
func (e *Entry) EncodeOtherMembers() []byte {
	others := slices.DeleteFunc(slices.Clone(e.members), func(m rawjson.Member) bool {
		return m.Name == "fullUrl" || m.Name == "resource" || m.Value.Kind() == 'n'
	})
	if len(others) == 0 {
		return nil
	}
	return append(others.AppendMembers([]byte{'{'}), '}')
}

// SetOtherMembers adds a result of EncodeOtherMembers.
func (e *Entry) SetOtherMembers(text []byte) {
	for _, m := range rawjson.SplitObject(text) {
		e.members.SetValue(m.Name, m.Value)
	}
}

// SetSource makes the fullUrl name the resource that source calls name. It keeps a fullUrl that a
// client gave the entry, which other entries may reference.
func (e *Entry) SetSource(source string, name Name) {
	if sourceID, ok := strings.CutPrefix(string(name), patientType+"/"); ok {
		if id := rawjson.SplitObject(e.GetResource()).GetString("id"); id != sourceID && id != "" {
			name = Name(mappedSegment + "/" + sourceID + "/" + patientType + "/" + id)
		}
	}
	fullURL := rawjson.QuoteString(FormatFullURL(source, name))
	if e.members.FindMember("fullUrl") < 0 {
		e.members = slices.Insert(e.members, 0, rawjson.Member{Name: "fullUrl", Value: fullURL})
	} else if e.HasSource() {
		e.members.SetValue("fullUrl", fullURL)
	}
}

// GetResource returns the resource's JSON, or nil.
func (e *Entry) GetResource() []byte { return e.members.GetValue("resource") }

// SetResource replaces the resource with text, which description describes.
func (e *Entry) SetResource(text []byte, description Description) {
	e.members.SetValue("resource", text)
	e.description = &description
}

// GetDescription returns the zero Description if the entry has no resource.
func (e *Entry) GetDescription() Description {
	if e.description == nil {
		e.description = new(ParseDescription(e.GetResource()))
	}
	return *e.description
}

// HashIdentity returns the number from which the FHIR API derives the ID of an entry with identity, normally its fullUrl.
func HashIdentity(identity string) uint64 {
	sum := sha256.Sum256([]byte(identity))
	return binary.BigEndian.Uint64(sum[:])
}
