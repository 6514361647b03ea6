package gateway

import (
	"cmp"
	"context"
	"errors"
	"mime"
	"net/http"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirapi"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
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
		h.serveFromList(c, request.Target.List, nil, func(list *fhirapi.List) ([]byte, error) {
			resource, err := list.ReadResource(request.Target)
			if err == nil {
				c.setResourceETag(resource)
			}
			return resource.JSON, err
		})
	case fhirapi.InteractionSearch:
		h.serveFromList(c, request.Search.List, request.Search, func(list *fhirapi.List) ([]byte, error) {
			return list.RunSearch(request.Search, baseURL), nil
		})
	default:
		return h.serveFHIRWrite(c, request, baseURL)
	}
	return nil
}

// serveFromList responds with the body that render makes of the list. search is nil for a read.
// With a search, even a success says what the list lacks.
func (h *handler) serveFromList(c *call, name fhirapi.ListName, search *fhirapi.Search, render func(*fhirapi.List) ([]byte, error)) {
	memory := c.memory.NewReservation()
	defer memory.Release()
	list, failure := h.renderList(c, name, search, memory, render)
	// Only a chart without a source passes checkPatient. A restore or a revert writes its Patient after the lists, and
	// removes it before them. So a list without entries must have the same version before and after the read of the Patient.
	for isProven := false; !isProven && list.needsPatient; {
		previous := list
		if patientFailure := h.checkPatient(c, name, list.parsed); patientFailure != nil {
			list, failure = c.renderUnprovenList(list, failure, patientFailure, render)
			break
		}
		memory.Release()
		list, failure = h.renderList(c, name, search, memory, render)
		isProven = list.version == previous.version || (list.needsPatient && list.parsed.HasOnlyClientEntries())
	}
	c.holdResponse(memory, cap(list.body))
	if failure != nil {
		writeOutcome(c.response, failure)
		return
	}
	c.writeFHIR(http.StatusOK, list.body)
}

// renderedList is the response for one version of a list.
type renderedList struct {
	parsed       *fhirapi.List
	body         []byte
	version      maskstore.Version
	needsPatient bool // the response says what the list lacks, and the list has no coverage
}

// renderList leaves the memory for the body, and more, in parsingMemory.
func (h *handler) renderList(
	c *call, name fhirapi.ListName, search *fhirapi.Search, parsingMemory *limits.Reservation, render func(*fhirapi.List) ([]byte, error),
) (list renderedList, failure *problem) {
	memory := c.newOperationMemory(estimateRead)
	defer memory.reservation.Release()
	stored, failure := h.runRead(c, read{operation: operationGet, key: name.Key(), allowsSubset: true}, memory)
	if failure != nil && failure.Code != problemNotFound.Code {
		return list, failure
	}
	if memory.reservation.Amount().Bytes == 0 {
		c.chargeBytes(len(stored.Value))
	}
	if refusal := c.reserveMemory(parsingMemory, estimateParsing(len(stored.Value))); refusal != nil {
		return list, refusal
	}
	record := fhirapi.NewRecord(stored.Value, failure == nil && !stored.isAbsent, []byte(stored.provenance))
	record.IsIncomplete = stored.isIncomplete
	parsed, err := fhirapi.ParseList(name, record)
	if err != nil {
		return list, convertError(err)
	}
	list = renderedList{parsed: parsed, version: stored.Version}
	if err := parsed.CheckMarks(search); err != nil {
		return c.renderUnprovenList(list, nil, convertError(err), render)
	}
	if parsed.IsIncomplete() {
		c.response.Header().Set(incompleteHeader, "true")
	}
	list.body, err = render(parsed)
	failure = convertError(err)
	list.needsPatient = parsed.NeedsPatient(search) && ((failure == nil && search != nil) || isResourceAbsent(name, failure))
	return list, failure
}

// renderUnprovenList returns refusal, unless that is for an incomplete list and the caller allows one.
// absence is the failure of an earlier call of render, or nil.
func (c *call) renderUnprovenList(
	list renderedList, absence, refusal *problem, render func(*fhirapi.List) ([]byte, error),
) (renderedList, *problem) {
	if refusal.Code != problemIncompleteList.Code || !c.allowsIncomplete() {
		return renderedList{}, selectPatientFailure(absence, refusal)
	}
	list.parsed.SetIncomplete()
	c.response.Header().Set(incompleteHeader, "true")
	body, err := render(list.parsed)
	return renderedList{body: body}, convertError(err)
}

// isResourceAbsent reports whether failure says that the list lacks a resource, which needs the same proof as an empty search.
func isResourceAbsent(name fhirapi.ListName, failure *problem) bool {
	outcome := getOutcome(failure)
	return (outcome == problemNotFound.Code || outcome == problemNotInChart.Code) && name != name.PatientList()
}

// selectPatientFailure keeps absence, which may be nil, if the patient is unknown too and absence is a 404.
func selectPatientFailure(absence, patientFailure *problem) *problem {
	if getOutcome(patientFailure) == problemUnknownPatient.Code && getOutcome(absence) != problemNotInChart.Code {
		return cmp.Or(absence, patientFailure)
	}
	return cmp.Or(patientFailure, absence)
}

// checkPatient applies list.CheckPatient to the chart of name.
func (h *handler) checkPatient(c *call, name fhirapi.ListName, list *fhirapi.List) *problem {
	patient, failure := h.readPatient(c, name)
	if failure != nil {
		return failure
	}
	return convertError(list.CheckPatient(patient))
}

// readPatient discloses only whether the chart of name has a Patient resource. So it needs only the right to read
// the list, whose emptiness would otherwise have two meanings.
func (h *handler) readPatient(c *call, name fhirapi.ListName) (patient fhirapi.Patient, failure *problem) {
	key := name.PatientList().Key()
	entry := h.newAuditEntry(c, operationExists, key)
	startedAt := time.Now()
	memory := c.newOperationMemory(estimateRead)
	defer memory.reservation.Release()
	callStore := func(ctx context.Context, _ time.Duration, limit *records.MemoryLimit) error {
		metadata, value, err := h.store.ReadIfNeeded(ctx, key, limit, func(records.Metadata) bool { return true })
		record := fhirapi.NewRecord(value, metadata.Exists, []byte(metadata.Provenance))
		record.IsIncomplete = metadata.IsIncomplete
		patient = fhirapi.ParsePatient(record, name.Type)
		if err == nil && patient.HasResource() && !patient.NamesList { // A blind write of release 0.6.0 removes the list types.
			readList := func(needsList func(records.Metadata) bool) (records.Metadata, []byte, error) {
				return h.store.ReadIfNeeded(ctx, records.ErasuresKey, limit, needsList)
			}
			patient.NamesList, err = h.erasures.isChartErased(chart.ParsePatientID(key), readList)
		}
		return err
	}
	failure = convertError(h.runOperation(c, operationExists, name.Key(), memory, 0, callStore))
	outcome := failure
	if failure == nil && !patient.HasResource() {
		outcome = convertError(fhirapi.ErrUnknownPatient)
	}
	h.observeOperation(entry, startedAt, outcome)
	if h.auditLog.Append(c.getConnectionContext(), addResult(entry, maskstore.Version{}, outcome)) != nil {
		return fhirapi.Patient{}, newAuditProblem()
	}
	return patient, failure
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
	var patient fhirapi.Patient
	if isCreation {
		patient, patientFailure = h.readPatient(c, name)
	}
	var list *fhirapi.List // the last one that update has seen
	update := func(current records.Record) (_ envelope.Plaintext, err error) {
		record := fhirapi.NewRecord(current.Value, current.Exists(), current.Provenance)
		record.HasTag = current.HasTag
		if list, err = fhirapi.ParseList(name, record); err == nil && isCreation {
			if err = list.CheckCreation(patient); err != nil && patientFailure != nil {
				err = patientFailure
			}
		}
		if err != nil {
			return envelope.Plaintext{}, err
		}
		var value []byte
		if value, result, err = change.Apply(list, time.Now()); err == nil && value == nil {
			err = errUnchanged
		}
		next := envelope.Plaintext{Value: value}
		if result.ChangesNotation { // Import would take that for a library's reformatting, and overwrite it.
			next.Provenance = provenance.AddNotationEdit(current.Provenance)
		}
		return next, err
	}
	_, failure = h.writeRecord(c, write{operation: operationPatch, key: name.Key(), value: body, update: update, tag: change.Tag()})
	if list != nil && isResourceAbsent(name, failure) {
		if patientFailure = convertError(list.CheckMarks(nil)); patientFailure == nil && list.NeedsPatient(nil) {
			patientFailure = h.checkPatient(c, name, list)
		}
		failure = selectPatientFailure(failure, patientFailure)
	}
	if getOutcome(failure) == problemNotModified.Code {
		failure = nil
	}
	if failure == nil && result.Resource.JSON == nil { // Two copies have drawn the same entry of the request table.
		failure = problemOutcomeUnknown.withDetail("another copy of the request has taken effect; repeat it for the result")
	}
	return result, failure
}
