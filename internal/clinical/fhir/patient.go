package fhir

import (
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/util/rawjson"
)

// Demographics are the members of a Patient that identify its person.
type Demographics struct {
	Names      []HumanName
	BirthDate  string
	BirthOrder int // multipleBirthInteger, or 0
	// IsMultipleBirth is nil if multipleBirth leaves that open.
	IsMultipleBirth *bool
	Gender          string
	Identifiers     []Identifier // those that have a system and a value, and are neither old nor temporary
}

// Identifier is an element of Patient.identifier.
type Identifier struct {
	System, Value string
}

// HumanName is an element of Patient.name. Given is its first given name.
type HumanName struct {
	Use         string
	Text        string
	Family      string
	Given       string
	SecondGiven string
	Affixes     string // the elements of prefix and suffix, separated by spaces
}

// ParseDemographics requires valid JSON. A member of another type than FHIR specifies counts as absent.
func ParseDemographics(patient []byte) Demographics {
	members := rawjson.SplitObject(patient)
	demographics := Demographics{BirthDate: members.GetString("birthDate")}
	demographics.BirthOrder, _ = strconv.Atoi(string(members.GetValue("multipleBirthInteger")))
	if isMultiple, err := strconv.ParseBool(string(members.GetValue("multipleBirthBoolean"))); err == nil {
		demographics.IsMultipleBirth = &isMultiple
	} else if demographics.BirthOrder > 1 { // some systems number a single birth too
		demographics.IsMultipleBirth = new(true)
	}
	demographics.Gender = members.GetString("gender")
	for _, element := range rawjson.SplitArray(members.GetValue("identifier")) {
		object := rawjson.SplitObject(element)
		identifier := Identifier{System: object.GetString("system"), Value: object.GetString("value")}
		isCurrent := object.GetString("use") != "old" && object.GetString("use") != "temp"
		if isCurrent && identifier.System != "" && identifier.Value != "" {
			demographics.Identifiers = append(demographics.Identifiers, identifier)
		}
	}
	for _, element := range rawjson.SplitArray(members.GetValue("name")) {
		name := rawjson.SplitObject(element)
		given := append(rawjson.SplitArray(name.GetValue("given")), nil, nil) // an absent name decodes as ""
		var affixes []string
		for _, affix := range slices.Concat(name.CollectValues("prefix"), name.CollectValues("suffix")) {
			affixes = append(affixes, rawjson.DecodeString(affix))
		}
		demographics.Names = append(demographics.Names, HumanName{
			Use:         name.GetString("use"),
			Text:        name.GetString("text"),
			Family:      name.GetString("family"),
			Given:       rawjson.DecodeString(given[0]),
			SecondGiven: rawjson.DecodeString(given[1]),
			Affixes:     strings.Join(affixes, " "),
		})
	}
	return demographics
}

// PersonHashes has the hashes of a Patient's members name and birthDate, each 0 if the member is absent.
// Ledgers of format 3 have recorded a Patient's person in this form.
type PersonHashes [2]uint64

// HashPerson returns zero if patient is not JSON.
func HashPerson(patient []byte) (hashes PersonHashes) {
	members, _, _ := canonicalizeResource(patient)
	for index, name := range []string{"name", "birthDate"} {
		if value := members.GetValue(name); value != nil {
			hashes[index] = xxh3.Hash(value)
		}
	}
	return hashes
}

// GetSourceName returns the source that the entry's fullUrl names, or "".
func (e *Entry) GetSourceName() string {
	source, _, _ := strings.Cut(strings.TrimPrefix(e.GetSourceURL(), sourceURLPrefix), "/")
	return source
}

// ListMergedPatients returns the references of a Patient's links by which its source has merged it with another.
func ListMergedPatients(patient []byte) (references []string) {
	members := rawjson.SplitObject(patient)
	for _, element := range rawjson.SplitArray(members.GetValue("link")) {
		link := rawjson.SplitObject(element)
		other := rawjson.SplitObject(link.GetValue("other")).GetString("reference")
		// A patient map can give both patients one ID, and then they have one chart.
		if strings.HasPrefix(link.GetString("type"), "replace") && other != patientType+"/"+members.GetString("id") {
			references = append(references, other)
		}
	}
	return references
}

// hasUnresolvedSurvivor reports whether the Patient with members is replaced by one that no literal reference names.
func hasUnresolvedSurvivor(members rawjson.Object) bool {
	for _, element := range rawjson.SplitArray(members.GetValue("link")) {
		link := rawjson.SplitObject(element)
		other := rawjson.SplitObject(link.GetValue("other")).GetString("reference")
		if link.GetString("type") == "replaced-by" && !ParseReference(other).isPatient() {
			return true
		}
	}
	return false
}

// ReportsDeath reports whether the Patient with members says that the patient has died.
func ReportsDeath(members rawjson.Object) bool {
	hasDate := members.GetString("deceasedDateTime") != "" || members.FindMember("_deceasedDateTime") >= 0
	return hasDate || members.GetValue("deceasedBoolean").Kind() == 't'
}
