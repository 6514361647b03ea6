package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/records"
)

// chartResponse is the body of GET /v1/charts/{id}.
type chartResponse struct {
	IsComplete bool           `json:"complete"`
	Records    []listedRecord `json:"records"`
	Gaps       []batchResult  `json:"gaps,omitempty"`
}

type listedRecord struct {
	Key          string `json:"key"`
	Version      string `json:"version"`
	Writer       string `json:"writer"`
	ValueBytes   int    `json:"size"`
	IsIncomplete bool   `json:"incomplete,omitempty"`
}

// serveChart requires a scope that covers every key of the chart. A listing of only the allowed keys would look like the whole chart.
func (h *handler) serveChart(c *call, patientID string) *problem {
	memory := c.memory.NewReservation()
	defer memory.Release()
	if refusal := c.reserveMemory(memory, estimateBatch(0, len(chart.ResourceTypes))); refusal != nil {
		return refusal
	}
	keys, err := chart.ListKeys(patientID)
	if err != nil {
		return convertError(err)
	}
	for _, key := range keys {
		if refusal := h.authorizeKey(c, operationList, key); refusal != nil {
			return refusal
		}
	}
	var builder chart.Builder
	b := &batch{handler: h, call: c, operation: operationList, maxWindowLength: len(keys)}
	b.readKeys(keys, func(key string, record readResult, failure *problem) error {
		switch {
		case failure == nil:
			builder.AddRead(key, records.Metadata{
				Version: record.Version, Exists: true, IsIncomplete: record.isIncomplete, Writer: record.Writer, ValueBytes: record.valueBytes,
				ListTypes: record.listTypes,
			}, nil)
		case failure.Code == problemNotFound.Code:
			builder.AddRead(key, records.Metadata{Version: record.Version}, nil)
		default:
			builder.AddRead(key, records.Metadata{}, failure)
		}
		return nil
	})
	builder.CheckErasure(func() (bool, error) { return h.checkChartErasure(c, patientID) })
	listing, err := builder.BuildChart()
	if err != nil && !errors.Is(err, records.ErrIncomplete) {
		writeProblem(c.response, convertError(err))
		return nil
	}
	c.response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(c).Encode(newChartResponse(listing)) // fails only if the caller has disconnected
	return nil
}

// checkChartErasure reports whether the chart is erased. The audited read of its Patient precedes the call.
func (h *handler) checkChartErasure(c *call, patientID string) (isErased bool, err error) {
	memory := c.newOperationMemory(estimateRead)
	defer memory.reservation.Release()
	callStore := func(ctx context.Context, _ time.Duration, limit *records.MemoryLimit) (err error) {
		isErased, err = h.erasures.isChartErased(patientID, func(needsList func(records.Metadata) bool) (records.Metadata, []byte, error) {
			return h.store.ReadIfNeeded(ctx, records.ErasuresKey, limit, needsList)
		})
		return err
	}
	err = h.runOperation(c, operationList, chart.FormatPatientKey(patientID), memory, 0, callStore)
	return isErased, err
}

func newChartResponse(listing chart.Chart) chartResponse {
	response := chartResponse{IsComplete: len(listing.Gaps) == 0}
	for _, record := range listing.Records {
		response.Records = append(response.Records, listedRecord{
			Key: record.Key, Version: record.Version.String(), Writer: record.Writer,
			ValueBytes: record.ValueBytes, IsIncomplete: record.IsIncomplete,
		})
	}
	for _, gap := range listing.Gaps {
		response.Gaps = append(response.Gaps, newBatchResult(gap.Key, readResult{}, convertError(gap.Err)))
	}
	return response
}
