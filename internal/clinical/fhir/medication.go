package fhir

import (
	"bytes"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

const medicationMember = "medicationReference"

// drugMembers are the references that say which drug was ordered, is an ingredient, or is suspected of harm.
var drugMembers = []string{medicationMember, "itemReference", "instance"}

// MedicationReference is a reference in a stored resource.
type MedicationReference struct {
	Text    string
	Target  Name // empty unless the reference is literal
	IsLocal bool // the reference is literal and relative
	// IsRequired means that the resource names no drug without the target.
	IsRequired bool
}

// ListMedicationReferences returns those at any depth of resource, which is valid JSON or empty.
func ListMedicationReferences(resource []byte) []MedicationReference {
	return appendMedicationReferences(nil, "", resource)
}

// appendMedicationReferences searches value, which is that of the member called name.
func appendMedicationReferences(references []MedicationReference, name string, value jsontext.Value) []MedicationReference {
	if name != medicationMember && !bytes.Contains(value, []byte("edication")) { // of the type, or of medicationMember
		return references
	}
	for _, element := range rawjson.SplitArray(value) {
		members := rawjson.SplitObject(element)
		text := members.GetString("reference")
		target, isRequired := ParseReference(text), slices.Contains(drugMembers, name) && members.GetString("display") == ""
		if name == medicationMember {
			target = parseMedicationReference(text)
		}
		isLocal := target.Name.IsMedication() && target.BaseURL == ""
		isDrug := target.Name.IsMedication() && (slices.Contains(drugMembers, name) || IsSourceURL(text))
		if isLocal || isDrug || name == medicationMember && text != "" && !strings.HasPrefix(text, "#") {
			references = append(references, MedicationReference{text, target.Name, isLocal, isRequired})
		}
		for _, child := range members {
			references = appendMedicationReferences(references, child.Name, child.Value)
		}
	}
	return references
}

// parseMedicationReference also accepts urn:uuid:<id>, which an export that was converted from Bundles can have.
func parseMedicationReference(text string) Reference {
	return ParseReference(strings.Replace(text, "urn:uuid:", "Medication/", 1))
}

func getMedicationText(members rawjson.Object) string {
	return rawjson.SplitObject(members.GetValue(medicationMember)).GetString("reference")
}

// findMedication returns the target of medicationReference if that is a Medication of the server at baseURL.
func findMedication(members rawjson.Object, baseURL string) Reference {
	if target := parseMedicationReference(getMedicationText(members)); target.Name.IsMedication() && !target.isExternal(baseURL) {
		return target
	}
	return Reference{}
}

// HasSameDrug reports whether two Medications agree in the members that name the drug and its strength.
func HasSameDrug(a, b []byte) bool {
	first, second := rawjson.SplitObject(a), rawjson.SplitObject(b)
	return !slices.ContainsFunc([]string{"code", "form", "amount", "ingredient", "contained"}, func(name string) bool {
		return !bytes.Equal(first.GetValue(name), second.GetValue(name))
	})
}

// ParseVersion returns the version that the literal reference text names, or "".
func ParseVersion(text string) string {
	_, version, _ := strings.Cut(text, "/_history/")
	return version
}

// formatRelativeReference returns a reference to target with the version of the reference text.
func formatRelativeReference(target Name, text string) string {
	if version := ParseVersion(text); version != "" {
		return string(target) + "/_history/" + version
	}
	return string(target)
}

// rewriteMedication makes the resource's medicationReference name target, unless that is empty.
// Only a relative reference resolves to the fullUrl of the Medication in the list.
func (r *Resource) rewriteMedication(members rawjson.Object, target Name) (isRewritten bool) {
	relative := formatRelativeReference(target, getMedicationText(members))
	if target == "" || getMedicationText(members) == relative {
		return false
	}
	r.Text = replaceMedicationReference(r.Text, relative)
	return true
}

// RemoveMedicationVersion returns resource without the /_history/N of its medicationReference.
func RemoveMedicationVersion(resource []byte) []byte {
	reference, _, _ := strings.Cut(getMedicationText(rawjson.SplitObject(resource)), "/_history/")
	return replaceMedicationReference(resource, reference)
}

func replaceMedicationReference(resource []byte, reference string) []byte {
	return ReplaceStrings(resource, func(pointer jsontext.Pointer, text string) string {
		if pointer == "/medicationReference/reference" {
			return reference
		}
		return text
	})
}

// rewriteDrugs makes the other drugMembers relative, if they name a Medication at baseURL, which may be empty.
func (r *Resource) rewriteDrugs(baseURL string) (isRewritten bool) {
	if baseURL == "" || !bytes.Contains(r.Text, []byte("Medication")) {
		return false
	}
	r.Text = ReplaceStrings(r.Text, func(pointer jsontext.Pointer, text string) string {
		target := ParseReference(text)
		if target.BaseURL != baseURL || !target.Name.IsMedication() || !slices.Contains(drugMembers, pointer.Parent().LastToken()) {
			return text
		}
		isRewritten = true
		return formatRelativeReference(target.Name, text)
	})
	return isRewritten
}
