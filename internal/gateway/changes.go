package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/gateway/audit"
	"pickett.example/maskstore/internal/gateway/token"
	"pickett.example/maskstore/internal/records"
)

// changeAuditConcurrency is the number of audit entries of one page that can share a sync.
const changeAuditConcurrency = 256

// serveChanges returns only keys that the token may read, and audits each.
func (h *handler) serveChanges(c *call, _ string) *problem {
	request, refusal := h.parseChangesQuery(c)
	if refusal != nil {
		return refusal
	}
	startedAt := time.Now()
	memory := c.newOperationMemory(estimateHistory)
	defer memory.reservation.Release()
	var changes records.Changes
	callStore := func(ctx context.Context, _ time.Duration, _ *records.MemoryLimit) (err error) {
		if changes, err = h.store.ReadChanges(ctx, request); errors.Is(err, maskstore.ErrIncomplete) {
			return nil
		}
		return err
	}
	failure := convertError(h.runOperation(c, operationChanges, "", memory, 0, callStore))
	if failure == nil {
		changes.Keys, failure = h.selectReadableKeys(c, changes.Keys)
	}
	if failure == nil {
		failure = h.auditChangedKeys(c, changes.Keys)
	}
	h.observeOperation(audit.Entry{Operation: operationChanges}, startedAt, failure)
	if failure != nil {
		writeProblem(c.response, failure)
		return nil
	}
	c.holdResponse(memory.reservation, len(changes.Keys)*maskstore.MaxKeyBytes)
	c.response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(c).Encode(records.NewChangesReport(changes)) // fails only if the caller has disconnected
	return nil
}

// parseChangesQuery refuses a patient of whom the token may read no list, because that chart would seem never to change.
func (h *handler) parseChangesQuery(c *call) (request records.ChangesRequest, refusal *problem) {
	parameters, err := url.ParseQuery(c.request.URL.RawQuery)
	cursors, patientIDs := parameters["cursor"], parameters["patient"]
	parameters.Del("cursor")
	parameters.Del("patient")
	// An empty cursor is usually an unset variable, and would skip changes without notice.
	if err != nil || len(parameters) > 0 || len(cursors) > 1 || slices.Contains(cursors, "") {
		return request, problemInvalidRequest.withDetail("expected only the parameters cursor, at most once and not empty, and patient")
	}
	if request, err = chart.NewChangesRequest(strings.Join(cursors, ""), patientIDs); err != nil {
		return request, convertError(err)
	}
	for chartKeys := range slices.Chunk(request.SelectedKeys, len(chart.ResourceTypes)) {
		readableKeys, refusal := h.selectReadableKeys(c, chartKeys)
		if refusal == nil && len(readableKeys) == 0 {
			refusal = h.authorizeKey(c, operationChanges, chartKeys[0])
		}
		if refusal != nil {
			return request, refusal
		}
	}
	return request, nil
}

func (h *handler) selectReadableKeys(c *call, keys []string) ([]string, *problem) {
	caller, refusal := h.authenticate(c.request)
	if refusal != nil {
		return nil, refusal
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !caller.Scope.AllowsAccess(token.Read, key) }), nil
}

func (h *handler) auditChangedKeys(c *call, keys []string) *problem {
	appends, ctx := errgroup.WithContext(c.getConnectionContext())
	appends.SetLimit(changeAuditConcurrency)
	for _, key := range keys {
		entry := addResult(h.newAuditEntry(c, operationChanges, key), maskstore.Version{}, nil)
		appends.Go(func() error { return h.auditLog.Append(ctx, entry) })
	}
	if appends.Wait() != nil {
		return newAuditProblem()
	}
	return nil
}
