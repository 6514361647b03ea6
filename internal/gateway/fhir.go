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
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirapi"
	"pickett.example/maskstore/internal/clinical/fhirimport"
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
	list, failure := h.renderList(c, name, search, patientStatus{}, memory, render)
	// A Patient is written after the rest of its chart, and removed before it. So a list
	// is complete only if it has the same version before and after a read of the Patient.
	for isProven := !list.needsPatient; !isProven && (failure == nil && search != nil || isResourceAbsent(name, failure)); {
		memory.Release()
		previous := list
		patient, patientFailure := h.readPatientStatus(c, name, list.provesPatient, list.sources)
		if patientFailure != nil {
			failure = selectPatientFailure(failure, patientFailure)
			break
		}
		list, failure = h.renderList(c, name, search, patient, memory, render)
		// Clients' edits must not repeat the loop, because a busy list would never be served.
		hasOnlyClientEdits := list.provesPatient && list.marks.HasSameImports(previous.marks)
		isProven = !list.needsPatient || list.version == previous.version || hasOnlyClientEdits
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

// renderedList is the response for one version of a list.
type renderedList struct {
	body          []byte
	version       maskstore.Version
	marks         provenance.Provenance
	provesPatient bool
	needsPatient  bool
	sources       []string // of the list's imported resources, if a search has matched none
}

// renderList leaves the memory for the body, and more, in parsingMemory. patient is zero, or a result of readPatientStatus.
func (h *handler) renderList(
	c *call, name fhirapi.ListName, search *fhirapi.Search, patient patientStatus,
	parsingMemory *limits.Reservation, render func(*fhirapi.List) ([]byte, error),
) (renderedList, *problem) {
	memory := c.newOperationMemory(estimateRead)
	defer memory.reservation.Release()
	record, failure := h.readRecord(c, name.Key(), memory)
	if failure != nil && failure.Code != problemNotFound.Code {
		return renderedList{}, failure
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
	rendered := renderedList{version: record.Version, provesPatient: list.ProvesPatient(), needsPatient: list.NeedsPatient()}
	rendered.marks = provenance.Decode(envelope.Plaintext{Provenance: []byte(record.provenance)})
	if search != nil && patient.evidence != nil && search.SelectsOnlyActive() {
		patient.evidence.IsActiveOnly = false
	}
	err = patient.checkList(name, exists, rendered.needsPatient, rendered.marks)
	if search != nil && !rendered.needsPatient && list.LacksMatch(search) { // Another source may have a match.
		rendered.needsPatient, rendered.sources = true, list.ListSources()
		err = cmp.Or(err, patient.checkList(name, exists, true, provenance.Provenance{}))
	}
	if err != nil {
		if !c.allowsIncomplete() {
			return renderedList{}, convertError(err)
		}
		list.SetIncomplete()
		record.isIncomplete, rendered.needsPatient = true, false
	}
	if record.isIncomplete {
		c.response.Header().Set(incompleteHeader, "true")
	}
	rendered.body, err = render(list)
	return rendered, convertError(err)
}

// patientStatus is what a chart's Patient says about one of its lists.
type patientStatus struct {
	isImported bool // the Patient names the list, or its chart is erased; the list is then no answer unless it exists
	// evidence is nil unless it has been read.
	evidence *fhirimport.PatientEvidence
	// lacksSourceProof means that the chart has no Patient, and that the list may lack resources of its own sources.
	lacksSourceProof bool
}

// checkList returns an error that matches fhirapi.ErrIncompleteList if the list with the provenance marks is no answer.
// needsPatient is the result of fhirapi.List.NeedsPatient. See journal/lists-without-imported-entries.md.
func (p patientStatus) checkList(name fhirapi.ListName, exists, needsPatient bool, marks provenance.Provenance) error {
	switch {
	case p.isImported && !exists, marks.HasMissingEntries():
		return newMissingListError(name)
	case p.evidence != nil && needsPatient:
		if err := p.evidence.CheckList(name.Key(), marks); err != nil {
			return fmt.Errorf("%w: %w", fhirapi.ErrIncompleteList, err)
		}
	}
	return nil
}

// readPatientStatus is checkPatient with the evidence. isKnown means that the list's entries show that the patient exists.
// Without a Patient, listSources must then have exported all resources of the type.
func (h *handler) readPatientStatus(c *call, name fhirapi.ListName, isKnown bool, listSources []string) (patientStatus, *problem) {
	status, failure := h.checkPatient(c, name, true, listSources)
	if isKnown && !status.lacksSourceProof && getOutcome(failure) == problemUnknownPatient.Code {
		return patientStatus{evidence: &fhirimport.PatientEvidence{}}, nil
	}
	return status, failure
}

// checkPatient returns problemUnknownPatient unless the chart of name has a Patient resource. It discloses nothing
// else of that resource, so it needs only the right to read the list, whose emptiness would otherwise have two meanings.
// It sets the evidence only if readsSources. listSources decide lacksSourceProof.
func (h *handler) checkPatient(
	c *call, name fhirapi.ListName, readsSources bool, listSources []string,
) (status patientStatus, failure *problem) {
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
		readValue := func(key string) ([]byte, error) {
			_, state, err := h.store.ReadIfNeeded(ctx, key, limit, needsValue)
			return state, err
		}
		switch {
		case err != nil || (hasPatient && !readsSources):
			return err
		case hasPatient:
			patient := envelope.Plaintext{Value: value, Provenance: []byte(metadata.Provenance)}
			evidence, err := fhirimport.ReadPatientEvidence(patient, name.Type, readValue)
			status.evidence = &evidence
			return err
		case metadata.IsIncomplete: // only the entry of a Patient is written after the rest of its chart
			return fmt.Errorf("%w: %s has no Patient, so the chart may lack other resources too", fhirapi.ErrIncompleteList, key)
		}
		isCovered, err := fhirimport.CoversChartWithoutPatient(listSources, name.Type, readValue)
		status.lacksSourceProof = !isCovered
		return cmp.Or(err, fhirapi.NewUnknownPatientError(name))
	}
	failure = convertError(h.runOperation(c, operationExists, name.Key(), memory, 0, callStore))
	if h.auditLog.Append(c.getConnectionContext(), addResult(entry, maskstore.Version{}, failure)) != nil {
		return patientStatus{}, newAuditProblem()
	}
	return status, failure
}

func newMissingListError(name fhirapi.ListName) error {
	return fmt.Errorf("%w: %s was deleted, erased or not restored; restore it, or store a Bundle under that key without a condition",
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
		patient, patientFailure = h.checkPatient(c, name, false, nil)
	}
	var isUnproven, needsPatient, exists bool // of the last list that update has seen
	var marks provenance.Provenance
	update := func(current records.Record) (envelope.Plaintext, error) {
		marks = provenance.Decode(envelope.Plaintext{Provenance: current.Provenance})
		record := fhirapi.Record{Value: current.Value, Exists: current.Exists(), HasTag: current.HasTag}
		record.IsIncomplete = current.IsIncomplete() || (record.Exists && marks.HasMissingEntries())
		list, err := fhirapi.ParseList(name, record)
		if err != nil {
			return envelope.Plaintext{}, err
		}
		isUnproven, needsPatient, exists = !list.ProvesPatient(), list.NeedsPatient(), record.Exists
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
		next := envelope.Plaintext{Value: value}
		if result.ChangesNotation { // Import would take that for a library's reformatting, and overwrite it.
			next.Provenance = provenance.AddNotationEdit(current.Provenance)
		}
		return next, err
	}
	_, failure = h.writeRecord(c, write{operation: operationPatch, key: name.Key(), value: body, update: update, tag: change.Tag()})
	if needsPatient && isResourceAbsent(name, failure) {
		patient, patientFailure = h.readPatientStatus(c, name, !isUnproven, nil)
		failure = selectPatientFailure(failure, cmp.Or(patientFailure, convertError(patient.checkList(name, exists, true, marks))))
	}
	if getOutcome(failure) == problemNotModified.Code {
		failure = nil
	}
	if failure == nil && result.Resource.JSON == nil { // Two copies have drawn the same entry of the request table.
		failure = problemOutcomeUnknown.withDetail("another copy of the request has taken effect; repeat it for the result")
	}
	return result, failure
}
