package fhir

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

const copyIDPrefix = "maskstore-"

// HasMedicationCopy reports whether resource references a copy that ContainMedications has made.
func HasMedicationCopy(resource []byte) bool {
	return bytes.Contains(resource, []byte(`"#`+copyIDPrefix))
}

// FormatUnknownMedication returns the text to copy in place of a version of the Medication called name that import lacks.
// It names no drug, so that no reader takes another version for it.
func FormatUnknownMedication(name Name) []byte {
	const extension = `{"url":"http://hl7.org/fhir/StructureDefinition/data-absent-reason","valueCode":"unknown"}`
	text := rawjson.QuoteString("unknown drug: a version of the source's " + string(name) + " that is not available")
	return fmt.Appendf(nil, `{"resourceType":"Medication","code":{"extension":[%s],"text":%s}}`, extension, text)
}

// ContainMedications returns resource with a contained copy of each Medication that it references, directly or as an
// ingredient. findText returns the target of a reference's text, or nil to leave that reference as it is.
func ContainMedications(resource []byte, findText func(reference string) []byte) []byte {
	copier := medicationCopier{findText: findText, isCopied: map[string]bool{}}
	members := rawjson.SplitObject(rawjson.ReplaceMemberStrings(resource, "reference", copier.copyTarget))
	if len(copier.copies) == 0 {
		return resource
	}
	existing := members.CollectValues("contained")
	copies := slices.DeleteFunc(copier.copies, func(text jsontext.Value) bool {
		return slices.ContainsFunc(existing, func(other jsontext.Value) bool { return isSameJSON(text, other) })
	})
	members.SetValue("contained", rawjson.JoinArray(append(existing, copies...)))
	return members.Append(nil)
}

type medicationCopier struct {
	findText func(reference string) []byte
	isCopied map[string]bool // by the id of the copy
	copies   []jsontext.Value
}

// copyTarget returns the reference to the copy of the target of reference.
// FHIR allows no contained resource inside another, so those of the target become its siblings.
func (c *medicationCopier) copyTarget(reference string) string {
	text := c.findText(reference)
	if text == nil {
		return reference
	}
	formatID := func(localID string) string { // localID is empty for the target itself
		sum := sha256.Sum256(append([]byte(localID+" "), text...))
		return copyIDPrefix + hex.EncodeToString(sum[:8])
	}
	id := formatID("")
	if c.isCopied[id] {
		return "#" + id
	}
	c.isCopied[id] = true
	members := rawjson.SplitObject(rawjson.ReplaceMemberStrings(text, "reference", func(inner string) string {
		if localID, isContained := strings.CutPrefix(inner, "#"); isContained {
			return "#" + formatID(localID)
		}
		return c.copyTarget(inner)
	}))
	c.addCopy(id, members)
	for _, value := range members.CollectValues("contained") {
		inner := rawjson.SplitObject(value)
		c.addCopy(formatID(inner.GetString("id")), inner)
	}
	return "#" + id
}

// addCopy omits the members that FHIR forbids in a contained resource, except for security labels.
func (c *medicationCopier) addCopy(id string, members rawjson.Object) {
	meta := slices.DeleteFunc(rawjson.SplitObject(members.GetValue("meta")), func(m rawjson.Member) bool {
		return m.Name == "versionId" || m.Name == "lastUpdated"
	})
	members = slices.DeleteFunc(slices.Clone(members), func(m rawjson.Member) bool { return m.Name == "contained" || m.Name == "meta" })
	members.SetValue("id", rawjson.QuoteString(id))
	if len(meta) > 0 {
		members.SetValue("meta", meta.Append(nil))
	}
	c.copies = append(c.copies, members.Append(nil))
}
