package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/fhirimport"
	"pickett.example/maskstore/internal/chart"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/fhirapi"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records"
)

// This file connects package fhirapi to the store. fhir_http.go has the API's headers and errors.

// errUnchanged ends a write whose result the record already has.
var errUnchanged = errors.New("the record needs no change")

func (h *handler) serveFHIR(c *call, path string) *problem {
	baseURL, refusal := c.getFHIRBaseURL()
	if refusal = cmp.Or(refusal, c.checkAcceptsJSON(), c.checkFHIRConditions()); refusal != nil {
		return refusal
	}
	request, err := fhirapi.ParseRequest(c.request.Method, path, c.request.URL.RawQuery)
	if err != nil {
		return convertError(err)
	}
	switch request.Interaction {
	case fhirapi.InteractionCapabilities:
		c.writeFHIR(http.StatusOK, fhirapi.EncodeCapabilities(baseURL))
	case fhirapi.InteractionRead:
		h.serveFromList(c, request.Target.List, func(list *fhirapi.List) ([]byte, error) {
			resource, err := list.ReadResource(request.Target)
			if err == nil {
				c.setResourceETag(resource)
			}
			return resource.JSON, err
		})
	case fhirapi.InteractionSearch:
		h.serveFromList(c, request.Search.List, func(list *fhirapi.List) ([]byte, error) {
			return list.RunSearch(request.Search, baseURL), nil
		})
	default:
		return h.serveFHIRWrite(c, request, baseURL)
	}
	return nil
}

// serveFromList responds with the body that render makes of the list.
func (h *handler) serveFromList(c *call, name fhirapi.ListName, render func(*fhirapi.List) ([]byte, error)) {
	memory := c.memory.NewReservation()
	defer memory.Release()
	list, failure := h.renderList(c, name, patientStatus{}, memory, render)
	// A Patient is written after the rest of its chart, and removed before it. So a list
	// is truly empty only if it has the same version before and after a read of the Patient.
	for isProven := list.provesPatient; !isProven && (failure == nil || isResourceAbsent(name, failure)); {
		memory.Release()
		previousVersion := list.version
		patient, patientFailure := h.checkPatient(c, name, true)
		if patientFailure != nil {
			failure = selectPatientFailure(failure, patientFailure)
			break
		}
		list, failure = h.renderList(c, name, patient, memory, render)
		isProven = list.provesPatient || list.version == previousVersion
	}
	body := list.body
	c.holdResponse(memory, cap(body))
	if failure != nil {
		writeOutcome(c.response, failure)
		return
	}
	c.writeFHIR(http.StatusOK, body)
}

// isResourceAbsent reports whether failure says that the list lacks a resource, which needs the same proof as an empty search.
func isResourceAbsent(name fhirapi.ListName, failure *problem) bool {
	return getOutcome(failure) == problemNotFound.Code && name != name.PatientList()
}

// selectPatientFailure keeps absence, which may be nil, if the patient is unknown too.
func selectPatientFailure(absence, patientFailure *problem) *problem {
	if getOutcome(patientFailure) == problemUnknownPatient.Code {
		return cmp.Or(absence, patientFailure)
	}
	return cmp.Or(patientFailure, absence)
}

// renderedList is the response for one version of a list.
type renderedList struct {
	body          []byte
	version       maskstore.Version
	provesPatient bool
}

// renderList leaves the memory for the body, and more, in parsingMemory. patient is a result of checkPatient.
func (h *handler) renderList(
	c *call, name fhirapi.ListName, patient patientStatus,
	parsingMemory *limits.Reservation, render func(*fhirapi.List) ([]byte, error),
) (renderedList, *problem) {
	memory := c.newOperationMemory(estimateRead)
	defer memory.reservation.Release()
	record, failure := h.readRecord(c, name.Key(), memory)
	if failure != nil && failure.Code != problemNotFound.Code {
		return renderedList{}, failure
	}
	if err := patient.checkList(name, failure == nil, record.Value); err != nil {
		if !c.allowsIncomplete() {
			return renderedList{}, convertError(err)
		}
		record.isIncomplete = true
	}
	if memory.reservation.Amount().Bytes == 0 {
		c.chargeBytes(len(record.Value))
	}
	if refusal := c.reserveMemory(parsingMemory, estimateParsing(len(record.Value))); refusal != nil {
		return renderedList{}, refusal
	}
	exists := failure == nil && !record.isAbsent
	list, err := fhirapi.ParseList(name, fhirapi.Record{Value: record.Value, Exists: exists, IsIncomplete: record.isIncomplete})
	if err != nil {
		return renderedList{}, convertError(err)
	}
	if record.isIncomplete {
		c.response.Header().Set(incompleteHeader, "true")
	}
	body, err := render(list)
	return renderedList{body, record.Version, list.ProvesPatient()}, convertError(err)
}

// patientStatus is what a chart's Patient says about one of its lists.
type patientStatus struct {
	isImported bool // the Patient names the list, or its chart is erased; the list is then no answer unless it exists
	// sourcesWithoutType is the result of fhirimport.ListSourcesWithoutType. No response may name them, because the
	// token may lack the right to read the Patient.
	sourcesWithoutType []string
}

// checkList returns an error that matches fhirapi.ErrIncompleteList if the list with value is no answer.
func (p patientStatus) checkList(name fhirapi.ListName, exists bool, value []byte) error {
	switch {
	case p.isImported && !exists:
		return newMissingListError(name)
	case len(p.sourcesWithoutType) > 0 && !chart.HasEntries(value):
		return fmt.Errorf("%w: the imported exports do not cover this patient's %s resources; import a complete export of "+
			"that type, or, if the source has none, run maskstore import --source NAME --empty-type %[2]s",
			fhirapi.ErrIncompleteList, name.Type)
	}
	return nil
}

// checkPatient returns problemUnknownPatient unless the chart of name has a Patient resource. It discloses nothing
// else of that resource, so it needs only the right to read the list, whose emptiness would otherwise have two meanings.
// It sets sourcesWithoutType only if readsSources.
func (h *handler) checkPatient(c *call, name fhirapi.ListName, readsSources bool) (status patientStatus, failure *problem) {
	key := name.PatientList().Key()
	entry := h.newAuditEntry(c, operationExists, key)
	defer func(startedAt time.Time) { h.observeOperation(entry, startedAt, failure) }(time.Now())
	memory := c.newOperationMemory(estimateRead)
	defer memory.reservation.Release()
	callStore := func(ctx context.Context, _ time.Duration, limit *records.MemoryLimit) error {
		needsValue := func(records.Metadata) bool { return true }
		metadata, value, err := h.store.ReadIfNeeded(ctx, key, limit, needsValue)
		status.isImported = chart.HasListType(metadata.ListTypes, name.Type)
		hasPatient := metadata.Exists && chart.HasEntries(value)
		if err == nil && hasPatient && !status.isImported { // A blind write of release 0.6.0 removes the list types.
			readList := func(needsList func(records.Metadata) bool) (records.Metadata, []byte, error) {
				return h.store.ReadIfNeeded(ctx, records.ErasuresKey, limit, needsList)
			}
			status.isImported, err = h.erasures.isChartErased(chart.ParsePatientID(key), readList)
		}
		switch {
		case err != nil || (hasPatient && !readsSources):
			return err
		case hasPatient:
			patient := envelope.Plaintext{Value: value, Provenance: []byte(metadata.Provenance)}
			status.sourcesWithoutType, err = fhirimport.ListSourcesWithoutType(patient, name.Type, func(key string) ([]byte, error) {
				_, state, err := h.store.ReadIfNeeded(ctx, key, limit, needsValue)
				return state, err
			})
			return err
		case metadata.IsIncomplete: // only the entry of a Patient is written after the rest of its chart
			return fmt.Errorf("%w: %s has no Patient, so the chart may lack other resources too", fhirapi.ErrIncompleteList, key)
		}
		return fhirapi.NewUnknownPatientError(name)
	}
	failure = convertError(h.runOperation(c, operationExists, name.Key(), memory, 0, callStore))
	if h.auditLog.Append(c.getConnectionContext(), addResult(entry, maskstore.Version{}, failure)) != nil {
		return patientStatus{}, newAuditProblem()
	}
	return status, failure
}

func newMissingListError(name fhirapi.ListName) error {
	return fmt.Errorf("%w: %s was deleted, erased or not restored; restore it, or store a Bundle under that key",
		fhirapi.ErrIncompleteList, name.Key())
}

func (h *handler) serveFHIRWrite(c *call, request fhirapi.Request, baseURL string) *problem {
	contentType := c.request.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); !fhirapi.IsJSONMediaType(mediaType) {
		return problemUnsupportedMediaType.withDetail("Content-Type is %q, expected %s", contentType, fhirapi.MediaType)
	}
	upload := c.memory.NewReservation()
	defer upload.Release()
	body, refusal := c.readUpload(fhirapi.MaxResourceBytes, upload)
	if refusal != nil {
		return refusal
	}
	change, refusal := c.parseFHIRWrite(request, body)
	if refusal != nil {
		return refusal
	}
	if refusal := h.authorizeKey(c, operationPatch, change.ListName().Key()); refusal != nil {
		return refusal
	}
	result, failure := h.writeList(c, change, body, request.Interaction == fhirapi.InteractionCreate)
	upload.Release()
	if failure != nil {
		writeOutcome(c.response, failure)
		return nil
	}
	c.chargeBytes(len(result.Resource.JSON))
	c.writeFHIRResult(result, baseURL)
	return nil
}

func (c *call) parseFHIRWrite(request fhirapi.Request, body []byte) (fhirapi.Write, *problem) {
	memory := c.memory.NewReservation()
	defer memory.Release()
	if refusal := c.reserveMemory(memory, estimateParsing(len(body))); refusal != nil {
		return nil, refusal
	}
	requestID, refusal := parseOptionalRequestID(c.request.Header)
	if refusal != nil {
		return nil, refusal
	}
	sender := fhirapi.Sender{RequestID: removeQuotes(requestID), TokenName: c.client}
	if request.Interaction == fhirapi.InteractionUpdate {
		change, err := fhirapi.ParseUpdate(request.Target, body, c.request.Header["If-Match"], sender)
		return change, convertError(err)
	}
	change, err := fhirapi.ParseCreation(request.Target.Type, body, c.request.Header["If-None-Exist"], sender)
	return change, convertError(err)
}

// writeList applies change atomically. That needs no request ID, because a change recognizes its own result.
func (h *handler) writeList(c *call, change fhirapi.Write, body []byte, isCreation bool) (result fhirapi.Result, failure *problem) {
	name := change.ListName()
	var patientFailure *problem // It matters only if the list is empty.
	var patient patientStatus
	if isCreation {
		patient, patientFailure = h.checkPatient(c, name, false)
	}
	var isUnproven, exists bool // of the last list that update has seen
	update := func(current records.Record) (envelope.Plaintext, error) {
		record := fhirapi.Record{Value: current.Value, Exists: current.Exists(), IsIncomplete: current.IsIncomplete(), HasTag: current.HasTag}
		list, err := fhirapi.ParseList(name, record)
		if err != nil {
			return envelope.Plaintext{}, err
		}
		isUnproven, exists = !list.ProvesPatient(), record.Exists
		if patientFailure != nil && isUnproven {
			return envelope.Plaintext{}, patientFailure
		}
		if patient.isImported && !record.Exists && !record.IsIncomplete { // the new list would read as complete
			return envelope.Plaintext{}, newMissingListError(name)
		}
		var value []byte
		if value, result, err = change.Apply(list, time.Now()); err == nil && value == nil {
			err = errUnchanged
		}
		return envelope.Plaintext{Value: value}, err
	}
	_, failure = h.writeRecord(c, write{operation: operationPatch, key: name.Key(), value: body, update: update, tag: change.Tag()})
	if isUnproven && isResourceAbsent(name, failure) {
		patient, patientFailure = h.checkPatient(c, name, true)
		failure = selectPatientFailure(failure, cmp.Or(patientFailure, convertError(patient.checkList(name, exists, nil))))
	}
	if getOutcome(failure) == problemNotModified.Code {
		failure = nil
	}
	if failure == nil && result.Resource.JSON == nil { // Two copies have drawn the same entry of the request table.
		failure = problemOutcomeUnknown.withDetail("another copy of the request has taken effect; repeat it for the result")
	}
	return result, failure
}
