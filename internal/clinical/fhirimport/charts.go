package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// chartShardPrefix begins the keys of the chart shards. They have no further slash, so they belong to no source.
const chartShardPrefix = bulk.StatePrefix + "charts-"

// chartShard is the record that holds the members of many charts. All sources write it conditionally, so of two
// sources that claim one chart at the same time, one sees the other's patient.
type chartShard struct {
	Charts map[string]identity.Chart // by ID
}

func formatChartShardKey(shard int) string { return fmt.Sprint(chartShardPrefix, shard) }

// chartOperation names a method of identity.Chart. A chart's requests apply in this order.
type chartOperation uint8

const (
	operationRelease chartOperation = iota
	operationReturn
	operationReserve
	operationDecide
	operationCheck      // changes nothing; see identity.Chart.HasOnlyOthers
	operationCheckEntry // changes nothing; see identity.Chart.MayReturn
)

// chartRequest is one operation on one chart.
type chartRequest struct {
	Operation    chartOperation
	ChartID      string
	Verdict      verdict // its State is final once the request has been applied
	IsPersonLost bool    // see identity.Chart.Reserve
	// IsPatientLost means that the chart's Patient record has no entry, and is incomplete or was skipped by a restore.
	IsPatientLost bool
	// See identity.Request for the following.
	Record             identity.PatientRecord
	WasConfirmed       bool
	HasEntries         bool
	IsOccupied         bool
	WasErased          bool
	RevertsPerson      bool
	Descriptions       []identity.Person
	HasUnprovenEntries bool
	// CheckedMembers is the result of describeForeignMembers for the members that checkAdmission has covered.
	CheckedMembers string
}

func (s *bindingStage) addRequest(request chartRequest) error {
	return s.requests.Add(plan.GetShard(request.ChartID), request)
}

// decodeRequests returns the requests in the order in which they apply. A duplicate patient follows its original.
func decodeRequests(items plan.ShardItems[chartRequest]) ([]chartRequest, error) {
	requests, err := items.Decode()
	slices.SortStableFunc(requests, func(a, b chartRequest) int {
		return cmp.Or(cmp.Compare(a.Operation, b.Operation), cmp.Compare(a.Verdict.State.SameAs, b.Verdict.State.SameAs))
	})
	return requests, err
}

// applyRequest applies a request of source, and reports whether that has changed the chart.
func (c *chartShard) applyRequest(source string, request *chartRequest, confirmations []uint64) bool {
	chart := c.Charts[request.ChartID]
	id := identity.MemberID{Source: source, Patient: request.Verdict.Patient}
	switch request.Operation {
	case operationRelease:
		chart.Release(id, time.Now().UnixMicro())
	case operationReturn:
		chart.Return(id, time.Now().UnixMicro())
	case operationReserve:
		chart.Reserve(id, request.Verdict.State.Person != nil, request.IsPersonLost)
	case operationDecide:
		request.Verdict.State = chart.Decide(identity.Request{
			MemberID:           id,
			State:              request.Verdict.State,
			Record:             request.Record,
			WasConfirmed:       request.WasConfirmed,
			HasEntries:         request.HasEntries,
			IsOccupied:         request.IsOccupied,
			WasErased:          request.WasErased,
			RevertsPerson:      request.RevertsPerson,
			Descriptions:       request.Descriptions,
			HasUnprovenEntries: request.HasUnprovenEntries,
			Confirmations:      confirmations,
			Now:                time.Now().UnixMicro(),
		})
	}
	if reflect.DeepEqual(chart, c.Charts[request.ChartID]) {
		return false
	}
	if c.Charts == nil {
		c.Charts = map[string]identity.Chart{}
	}
	c.Charts[request.ChartID] = chart
	return true
}

// decideRequests applies s.requests to copies of the charts, and queues the verdicts and the charts' updates.
func (s *bindingStage) decideRequests(ctx context.Context) error {
	erasedPatients := s.erasures.CollectSourcePatients()
	decideShard := func(ctx context.Context, shard int, items plan.ShardItems[chartRequest]) (int, error) {
		charts, encodedBytes, err := bulk.ReadState[chartShard](ctx, s.store, formatChartShardKey(shard))
		requests, decodeErr := decodeRequests(items)
		err = cmp.Or(err, decodeErr)
		for index := 0; err == nil && index < len(requests); index++ {
			requests[index].WasErased = erasedPatients[newSourcePatient(s.source.Name, requests[index].Verdict.Patient)]
			err = s.decideRequest(ctx, &charts, requests[index])
		}
		return encodedBytes, err
	}
	return visitQueuedShards(ctx, s.options.Options, s.requests, plan.ShardSet{}, decideShard)
}

func (s *bindingStage) decideRequest(ctx context.Context, charts *chartShard, request chartRequest) error {
	if request.Operation == operationDecide {
		if err := s.findUnprovenEntries(ctx, charts.Charts[request.ChartID], &request); err != nil {
			return err
		}
		if err := s.checkApplicant(ctx, charts.Charts[request.ChartID], &request); err != nil {
			return err
		}
	}
	previous, confirmations := request.Verdict.State, s.confirmations[request.ChartID]
	reassignedAt := charts.Charts[request.ChartID].ReassignedAt
	if charts.applyRequest(s.source.Name, &request, confirmations) {
		if err := s.chartUpdates.Add(plan.GetShard(request.ChartID), request); err != nil {
			return err
		}
	}
	if request.Operation != operationDecide {
		return nil
	}
	state := request.Verdict.State
	if !state.IsBlocked() && !state.Equal(previous) && slices.Contains(confirmations, state.ConfirmedDigest) {
		s.stageMutex.Lock()
		s.confirmed = append(s.confirmed, request.Verdict)
		target := charts.Charts[request.ChartID]
		for _, member := range target.Members {
			if member.Source != "" {
				s.confirmedChartSources[member.Source] = true
			}
		}
		s.stageMutex.Unlock()
		if charts.Charts[request.ChartID].ReassignedAt != reassignedAt {
			s.addReassignedCharts(request.ChartID)
		}
	}
	return s.addVerdict(request.Verdict)
}

// storeCharts applies and empties s.chartUpdates. If another source has changed a chart since decideRequests, so that it no
// longer admits a patient, it queues a new verdict.
func (s *bindingStage) storeCharts(ctx context.Context) error {
	storeShard := func(ctx context.Context, shard int, items plan.ShardItems[chartRequest]) (int, error) {
		requests, err := decodeRequests(items)
		if err != nil {
			return 0, err
		}
		var rejected []verdict
		chartCount := 0
		err = bulk.UpdateState(ctx, s.store, formatChartShardKey(shard), func(charts *chartShard) error {
			rejected = nil
			for _, request := range requests {
				if request.Operation == operationReturn || request.Operation == operationCheckEntry { // another source may have taken the chart since checkReturns
					if err := s.checkReturn(charts.Charts[request.ChartID], request); err != nil {
						return err
					}
				}
				wasBlocked := request.Verdict.State.IsBlocked()
				if request.Operation == operationDecide && !wasBlocked {
					request.IsOccupied = s.isCheckOutdated(charts.Charts[request.ChartID], request)
				}
				charts.applyRequest(s.source.Name, &request, nil)
				if request.Verdict.State.IsBlocked() && !wasBlocked {
					rejected = append(rejected, verdict{Patient: request.Verdict.Patient, State: request.Verdict.State})
				}
			}
			chartCount = len(charts.Charts)
			return s.checkRun(ctx)
		})
		for _, next := range rejected {
			err = cmp.Or(err, s.addLateRejection(next))
		}
		return chartCount * typicalChartBytes, err
	}
	err := visitQueuedShards(ctx, s.options.Options, s.chartUpdates, plan.ShardSet{}, storeShard)
	return cmp.Or(err, s.chartUpdates.Close())
}

// typicalChartBytes is the encoded size of a chart with two members.
const typicalChartBytes = 100

// addLateRejection blocks a patient after the plan was made, when its entries have already left any former chart.
func (s *bindingStage) addLateRejection(next verdict) error {
	if s.source.IsUndo { // its first verdict is not stored yet
		return fmt.Errorf("another source has changed Patient/%s meanwhile", next.State.ClaimedChartID)
	}
	next.State.FormerChartIDs = nil
	s.stageMutex.Lock()
	delete(s.leavers, next.Patient)
	s.stageMutex.Unlock()
	s.blocked.addCharts(next.State.ListCharts(), allTypes)
	return s.addVerdict(next)
}

// patientValue is the content of a chart's Patient record.
type patientValue struct {
	value      []byte // nil if the record is deleted or does not decrypt
	wasWritten bool
	isEdited   bool // see identity.PatientRecord
	isLost     bool // see chartRequest.IsPatientLost
}

func (v patientValue) parseRecord() identity.PatientRecord {
	record := identity.ParsePatientRecord(v.value)
	record.IsEdited = v.isEdited
	return record
}

func (r *importRun) readPatientRecord(ctx context.Context, chartID string) (patientValue, error) {
	key := chart.FormatPatientKey(chartID)
	record, err := r.Records.Read(ctx, key)
	if r.listSize != nil { // checkReturns can precede every stage with estimates
		r.listSize.AddSample(len(record.Value))
	}
	if errors.Is(err, records.ErrUndecryptable) {
		return patientValue{wasWritten: true}, nil
	}
	isMarked := record.IsIncomplete() || provenance.Decode(record.Plaintext).HasMark(provenance.RestoreOwner)
	value := patientValue{value: record.Value, wasWritten: !record.Version.IsZero(), isLost: isMarked && !chart.HasEntries(record.Value)}
	value.isEdited = !provenance.Decode(bulk.GetPlaintext(record)).IsImported
	return value, bulk.DescribeRecordError(key, err)
}
