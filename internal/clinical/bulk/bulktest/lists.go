package bulktest

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// PatientCount is the number of patients in FormatAllergies.
const PatientCount = 200

// FormatKey returns the key of the allergy list of patient.
func FormatKey(patient int) string { return fmt.Sprintf("Patient/%d/AllergyIntolerance", patient) }

// FormatAllergies returns an export in which every patient has the one allergy.
func FormatAllergies(allergy string) (lines []string) {
	for patient := range PatientCount {
		lines = append(lines, FormatAllergy(fmt.Sprint(patient), patient, allergy))
	}
	return lines
}

// ClientEntry is an entry as a client's program sees it.
type ClientEntry struct {
	FullURL  string         `json:"fullUrl,omitempty"`
	Resource map[string]any `json:"resource"`
}

// GetCode returns the text that tests use to tell entries apart.
func (e ClientEntry) GetCode() string { return e.Resource["code"].(string) }

// ParseEntries returns the entries of a list.
func ParseEntries(value []byte) []ClientEntry {
	var bundle struct{ Entry []ClientEntry }
	_ = json.Unmarshal(value, &bundle) // an absent record has no entries
	return bundle.Entry
}

// EncodeEntries changes the whitespace, the order of members, the escapes and the notation of numbers.
func EncodeEntries(entries []ClientEntry, dropsFields bool) []byte {
	for index := range entries {
		if dropsFields {
			entries[index].FullURL = ""
			delete(entries[index].Resource, "meta")
		}
	}
	value, _ := json.MarshalIndent(map[string]any{"resourceType": "Bundle", "entry": entries}, "", "\t")
	return value
}

// NewClientEntry returns an allergy that a client has written.
func NewClientEntry(id, code string) ClientEntry {
	return ClientEntry{Resource: map[string]any{"resourceType": "AllergyIntolerance", "id": id, "code": code}}
}

// FormatAllergy returns a line of an export.
func FormatAllergy(id string, patient int, code string) string {
	return fmt.Sprintf(`{"resourceType":"AllergyIntolerance","id":%q,"patient":{"reference":"Patient/%d"},"code":%q,"note":"<é>","dose":1.0}`, id, patient, code)
}

// GetDay returns the start of a day in January 2026.
func GetDay(day int) time.Time { return time.Date(2026, time.January, day, 0, 0, 0, 0, time.UTC) }

// ListCodes returns the sorted codes of the entries of a list.
func (c *Fixture) ListCodes(key string) (codes []string) {
	c.t.Helper()
	record, err := c.Connection.Records.Read(c.t.Context(), key)
	RequireNoError(c.t, err)
	for _, entry := range ParseEntries(record.Value) {
		codes = append(codes, entry.GetCode())
	}
	slices.Sort(codes)
	return codes
}

// CheckLists expects the sorted codes of patient 0, 1 and so on, each separated by spaces.
func (c *Fixture) CheckLists(expected ...string) {
	c.t.Helper()
	for patient, codes := range expected {
		if actual := strings.Join(c.ListCodes(FormatKey(patient)), " "); actual != codes {
			c.t.Fatalf("patient %d has %q, expected %q", patient, actual, codes)
		}
	}
}

// ReplaceCode is a conditional write of patient 0's list by a program that drops fields.
// An empty newCode deletes the entry.
func (c *Fixture) ReplaceCode(oldCode, newCode string) {
	c.Memory.EditValue(FormatKey(0), false, func(value []byte) []byte {
		entries := ParseEntries(value)
		index := slices.IndexFunc(entries, func(entry ClientEntry) bool { return entry.GetCode() == oldCode })
		if entries[index].Resource["code"] = newCode; newCode == "" {
			entries = slices.Delete(entries, index, index+1)
		}
		return EncodeEntries(entries, true)
	})
}

// AppendEntry is a clinician's conditional edit.
func (c *Fixture) AppendEntry(patient int, code string) error {
	_, err := c.Client.Update(c.t.Context(), FormatKey(patient), func(current []byte, _ bool) ([]byte, error) {
		return EncodeEntries(append(ParseEntries(current), NewClientEntry(code, code)), true), nil
	})
	return err
}
