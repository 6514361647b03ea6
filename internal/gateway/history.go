package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"strconv"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
)

const (
	actorHeader = "Maskstore-Actor"
	// maxActorHeaderBytes leaves room for the token's name, which precedes the header's value in the actor.
	maxActorHeaderBytes = 120
)

// parseActor prefixes the token's name, so that no program can write under another's.
func (c *call) parseActor() (string, *problem) {
	values := c.request.Header.Values(actorHeader)
	actor := c.client
	if len(values) > 0 {
		if len(values) > 1 || len(values[0]) > maxActorHeaderBytes || records.ValidateActor(values[0]) != nil {
			return "", problemInvalidRequest.withDetail("expected one %s of at most %d bytes of printable UTF-8", actorHeader, maxActorHeaderBytes)
		}
		actor += ":" + values[0]
	}
	if err := records.ValidateActor(actor); err != nil { // Only a name in token_file can cause this.
		return "", problemInvalidRequest.withDetail("the token's name in token_file and %s make an %v", actorHeader, err)
	}
	return actor, nil
}

// serveHistory lists a record's versions or, with the parameter version, returns one of them.
func (h *handler) serveHistory(c *call, key string) *problem {
	if refusal := checkKey(c.request, key); refusal != nil {
		return refusal
	}
	request, version, refusal := parseHistoryQuery(key, c.request.URL.RawQuery)
	if refusal != nil {
		return refusal
	}
	if !version.IsZero() {
		h.serveRead(c, read{operation: operationHistory, key: key, version: version}, estimateHistory)
		return nil
	}

	startedAt, entry := time.Now(), h.newAuditEntry(c, operationHistory, key)
	memory := c.newOperationMemory(estimateHistory)
	defer memory.reservation.Release()
	var report records.HistoryReport
	callStore := func(ctx context.Context, _ time.Duration, limit *records.MemoryLimit) error {
		found, err := h.store.ReadHistory(ctx, request, limit)
		if report = records.NewHistoryReport(found, err == nil); errors.Is(err, maskstore.ErrIncomplete) {
			return nil
		}
		return err
	}
	failure := convertError(h.runOperation(c, operationHistory, key, memory, 0, callStore))
	if h.auditLog.Append(c.getConnectionContext(), addResult(entry, maskstore.Version{}, failure)) != nil {
		failure = newAuditProblem()
	}
	h.observeOperation(entry, startedAt, failure)
	if failure != nil {
		writeProblem(c.response, failure)
		return nil
	}
	c.response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(c).Encode(report) // fails only if the caller has disconnected
	return nil
}

func parseHistoryQuery(key, rawQuery string) (request records.HistoryRequest, version maskstore.Version, refusal *problem) {
	request.Key = key
	parameters, err := url.ParseQuery(rawQuery)
	for name, values := range parameters {
		isValid := len(values) == 1
		switch {
		case name == "version" && len(parameters) == 1:
			version, err = ParseETag(values[0])
		case name == "before":
			request.Before, err = ParseETag(values[0])
		case name == "limit":
			request.Limit, err = strconv.Atoi(values[0])
			isValid = isValid && request.Limit >= 1 && request.Limit <= records.MaxHistoryLimit
		default:
			isValid = false
		}
		if err != nil || !isValid {
			err = errors.ErrUnsupported
			break
		}
	}
	if err != nil {
		refusal = problemInvalidRequest.withDetail("expected the parameter version, or else before and a limit of 1 to %d; "+
			"write a question mark in a key as %%3F", records.MaxHistoryLimit)
	}
	return request, version, refusal
}
