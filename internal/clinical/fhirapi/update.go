package fhirapi

import (
	"regexp"
	"strings"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

var entityTagPattern = regexp.MustCompile(`^(?:W/)?"([^"]+)"$`)

type update struct {
	target           Target
	members          rawjson.Object
	versionID        string // that the caller has read
	preservesNumbers bool   // see editMerger
	tag              string
}

// ParseUpdate returns the Write that replaces the resource of target with body. ifMatch has the values of that header.
func ParseUpdate(target Target, body []byte, ifMatch []string, sender Sender) (Write, error) {
	members, err := parseResource(target.Type, body)
	if err != nil {
		return nil, err
	}
	if id := members.GetString("id"); id != target.ID {
		return nil, newError(ErrInvalidRequest, "the resource's id is %.128q, expected %q as in the URL", id, target.ID)
	}
	versionID := rawjson.SplitObject(members.GetValue("meta")).GetString("versionId")
	if ifMatch != nil {
		header := strings.Join(ifMatch, ",")
		match := entityTagPattern.FindStringSubmatch(header)
		if match == nil {
			return nil, newError(ErrInvalidRequest, `If-Match is %.128q, expected W/"VERSION" with the resource's meta.versionId`, header)
		}
		versionID = match[1]
	}
	if versionID == "" {
		return nil, newError(ErrVersionRequired, "keep the meta.versionId of the resource that you have read, or send its ETag in If-Match")
	}
	tag := "update " + versionID + " " + sender.formatTag(body)
	return &update{target: target, members: members, versionID: versionID, preservesNumbers: fhir.HasPaddedNumber(body), tag: tag}, nil
}

func (u *update) ListName() ListName { return u.target.List }

func (u *update) Tag() string { return u.tag }

func (u *update) Apply(list *List, now time.Time) ([]byte, Result, error) {
	e, err := list.findEntry(u.target)
	if err != nil {
		return nil, Result{}, err
	}
	current := list.renderResource(e)
	served := rawjson.SplitObject(current.JSON)
	references := list.newStoredReferences(e)
	merger := editMerger{preservesNumbers: u.preservesNumbers, convertReference: keepReference}
	sent, _ := merger.mergeObjects(served, served, u.members)
	storedMeta := mergeMeta(e.members, nil)
	meta, isMetaEdited := merger.mergeObjects(storedMeta, storedMeta, mergeMeta(e.members, sent))
	merger.convertReference = references.convertToStored
	content, isContentEdited := merger.mergeObjects(getContent(e.members), getContent(served), getContent(sent))
	if !isMetaEdited && !isContentEdited {
		return nil, Result{Resource: current}, nil
	}
	if u.versionID != current.VersionID {
		return nil, Result{}, newError(ErrVersionConflict, "its version is %q, not %.64q; read it again", current.VersionID, u.versionID)
	}
	if list.record.HasTag { // A whole earlier list has returned, with its versions.
		return nil, Result{}, newError(ErrVersionConflict, "a later write has undone an equal update; %s", repetitionAdvice)
	}
	if err := u.validateChange(served, sent, references); err != nil {
		return nil, Result{}, err
	}
	list.addReplacedVersion(current.VersionID)
	list.preserveDuplicateID(e)
	resource := encodeResource(e.resourceType, e.selectStoredID(), meta, e.selectUpdateTime(now), content)
	changesNotation := fhir.ChangesOnlyNotation(e.stored.GetResource(), resource)
	e.stored.SetResource(resource, fhir.ParseDescription(resource))
	value, result, err := list.encodeChange(e.stored)
	result.ChangesNotation = changesNotation
	return value, result, err
}

// validateChange requires that the unedited values of sent have the bytes of served.
func (u *update) validateChange(served, sent rawjson.Object, references storedReferences) error {
	if err := validateResource(u.target.Type, sent, served); err != nil {
		return err
	}
	getSubject := func(members rawjson.Object) string {
		return rawjson.SplitObject(members.GetValue(getSubjectMember(u.target.Type))).GetString("reference")
	}
	if subject := getSubject(sent); subject != getSubject(served) && subject != patientType+"/"+u.target.List.PatientID {
		return newError(ErrInvalidResource, "the patient is %.128q, but an update cannot change it; "+
			"mark this resource as entered-in-error, and create another", subject)
	}
	return references.checkMedications(sent)
}

// selectStoredID keeps the source's id. An entry that only its content has identified gets that name as its id,
// so that its served id survives the update.
func (e *entry) selectStoredID() string {
	if e.fullURL != "" {
		return e.members.GetString("id")
	}
	return strings.TrimPrefix(string(e.getName()), e.resourceType+"/")
}

// selectUpdateTime makes lastUpdated increase whatever the gateways' clocks say. So an edit that restores earlier
// content has a new version, which a late copy of an earlier update does not match.
func (e *entry) selectUpdateTime(now time.Time) time.Time {
	if earliest := e.getLastUpdated().Add(time.Millisecond); earliest.After(now) {
		return earliest
	}
	return now
}
