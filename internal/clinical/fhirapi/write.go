package fhirapi

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

// MaxResourceBytes is the limit on the body of a create or an update.
const MaxResourceBytes = 256 << 10

var writableTypes = []string{"AllergyIntolerance", "Condition", "MedicationRequest"}

func checkWritableType(resourceType string) error {
	if !slices.Contains(writableTypes, resourceType) {
		return newError(ErrNotSupported, "the type of a write is %.64q, expected one of %s", resourceType, strings.Join(writableTypes, ", "))
	}
	return nil
}

// repetitionMinutes is the time for which a write without a request ID repeats an equal one.
const repetitionMinutes = 15

var repetitionAdvice = fmt.Sprintf("to make the same edit again within %d minutes, send a new Idempotency-Key", repetitionMinutes)

// Sender says which writes with equal bodies are copies of one request.
type Sender struct {
	RequestID string // may be empty
	TokenName string
}

// formatTag returns the same text for all copies of a request with body.
func (s Sender) formatTag(body []byte) string {
	if s.RequestID != "" {
		return fmt.Sprintf("request %q %x", s.RequestID, sha256.Sum256(body))
	}
	return fmt.Sprintf("token %q %x", s.TokenName, sha256.Sum256(body))
}

// Write is a create or an update.
type Write interface {
	// ListName names the list that the write changes.
	ListName() ListName
	// Tag is the same for all copies of the request, or empty. The caller stores it outside the value; see Record.HasTag.
	Tag() string
	// Apply returns the value that must atomically replace that of list, or nil if the list needs no change, as when it
	// has the effect of an earlier call. It may modify list.
	Apply(list *List, now time.Time) (value []byte, result Result, err error)
}

// Result is the response to a Write.
type Result struct {
	Resource  Resource
	IsCreated bool
	// ChangesNotation means that an update has changed nothing but notes, meta and the notation of a number.
	ChangesNotation bool
}

// encodeChange returns the results of an Apply that has put stored into the Bundle of l.
func (l *List) encodeChange(stored *fhir.Entry) ([]byte, Result, error) {
	changed, err := newList(l.name, l.bundle, Record{IsIncomplete: l.isIncomplete})
	if err != nil {
		return nil, Result{}, err
	}
	index := slices.IndexFunc(changed.entries, func(e *entry) bool { return e.stored == stored })
	return l.bundle.Encode(), Result{Resource: changed.renderResource(changed.entries[index])}, nil
}

// mergeMeta returns the member meta of the stored resource, overwritten with that of the sent one. So a client that
// drops meta removes no security label. It omits the members that only the server sets.
func mergeMeta(stored, sent rawjson.Object) rawjson.Object {
	meta := rawjson.SplitObject(stored.GetValue("meta"))
	for _, member := range rawjson.SplitObject(sent.GetValue("meta")) {
		meta.SetValue(member.Name, member.Value)
	}
	return slices.DeleteFunc(meta, func(m rawjson.Member) bool { return m.Name == "versionId" || m.Name == "lastUpdated" })
}

// encodeResource returns a resource for storing. An empty id is omitted.
func encodeResource(resourceType, id string, meta rawjson.Object, updatedAt time.Time, content rawjson.Object) []byte {
	members := rawjson.Object{{Name: "resourceType", Value: rawjson.QuoteString(resourceType)}}
	if id != "" {
		members.SetValue("id", rawjson.QuoteString(id))
	}
	meta.SetValue("lastUpdated", rawjson.QuoteString(updatedAt.UTC().Format("2006-01-02T15:04:05.000Z")))
	members.SetValue("meta", meta.Append(nil))
	return append(members, content...).Append(nil)
}

// getContent returns the members of a resource apart from resourceType, id and meta.
func getContent(members rawjson.Object) rawjson.Object {
	return slices.DeleteFunc(slices.Clone(members), func(m rawjson.Member) bool { return isHeaderMember(m.Name) })
}

// findPatientID returns the patient of a resource that a client has sent.
func findPatientID(resourceType string, members rawjson.Object) (string, error) {
	patients, err := fhir.FindPatients(resourceType, members, "")
	if err != nil {
		return "", newError(ErrInvalidResource, "%v", err)
	}
	if len(patients) != 1 || patients[0].BaseURL != "" {
		return "", newError(ErrInvalidResource, "%s.reference must be the relative reference Patient/<id>", getSubjectMember(resourceType))
	}
	return patients[0].GetID(), nil
}

func getSubjectMember(resourceType string) string {
	if resourceType == "AllergyIntolerance" {
		return "patient"
	}
	return "subject"
}
