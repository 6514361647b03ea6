package plan

import (
	"cmp"
	"encoding/binary"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/util/spill"
)

// This file joins the verdicts of a chart's patients with those in the ledgers of its lists.

// coverageName is the name of a list's coverage items. No resource has it.
const coverageName = "!"

// coverageKind is the first byte of a coverage item. The status, the patient and the filter follow.
type coverageKind byte

const coverageHeaderBytes = 2 + 8

const (
	ofBoundPatient coverageKind = 1 << iota
	ofClaimingPatient
	ofEmptyLedger
	ofLedgerWithResources
)

// AddVerdict adds the verdict of patient, who has binding, to its charts' lists of resourceType.
func (p *Plan) AddVerdict(patient fhir.SourcePatient, binding identity.State, resourceType string, verdict listcoverage.Verdict) (err error) {
	add := func(chartID string, kind coverageKind) {
		if chartID != "" {
			err = cmp.Or(err, p.addCoverageItem(chart.FormatKey(chartID, resourceType), kind, patient, verdict))
		}
	}
	if binding.ChartID == binding.ClaimedChartID {
		add(binding.ChartID, ofBoundPatient|ofClaimingPatient)
	} else {
		add(binding.ChartID, ofBoundPatient)
		add(binding.ClaimedChartID, ofClaimingPatient)
	}
	return err
}

// AddStoredVerdict adds the verdict in ledger, which is that of the list with key.
func (p *Plan) AddStoredVerdict(key string, ledger merge.Ledger) error {
	switch {
	case chart.ParsePatientID(key) == "" || chart.IsPatientKey(key):
		return nil
	case ledger.HasResources():
		return p.addCoverageItem(key, ofLedgerWithResources, 0, ledger.Coverage)
	}
	return p.addCoverageItem(key, ofEmptyLedger, 0, ledger.Coverage)
}

func (p *Plan) addCoverageItem(key string, kind coverageKind, patient fhir.SourcePatient, verdict listcoverage.Verdict) error {
	p.Shards.AddShard(GetShard(key))
	value := append(make([]byte, 0, coverageHeaderBytes+len(verdict.Filter)), byte(kind), byte(verdict.Status))
	value = append(binary.BigEndian.AppendUint64(value, uint64(patient)), verdict.Filter...)
	return p.byList.Add(spill.Entry{Key: formatListSortKey(key, coverageName), Value: value})
}

// addCoverage applies a value of addCoverageItem to list. A blocked patient stays in its bound chart, and any other
// joins the one that it claims.
func (p *Plan) addCoverage(list *List, value []byte) {
	kind := coverageKind(value[0])
	verdict := listcoverage.Verdict{Status: listcoverage.Status(value[1]), Filter: string(value[coverageHeaderBytes:])}
	var isBlocked bool
	if list.ledger.IsBlocked {
		isBlocked, _ = p.history.Blocked.FindPatient(fhir.SourcePatient(binary.BigEndian.Uint64(value[2:])))
	}
	switch {
	case kind >= ofEmptyLedger:
		list.ledger.Stored, list.ledger.HasResources = verdict, kind == ofLedgerWithResources
	case isBlocked && kind&ofBoundPatient != 0, !isBlocked && kind&ofClaimingPatient != 0:
		list.Coverage = list.Coverage.Combine(verdict)
		list.ledger.NeedsVerdict = true
	}
}

// GetVerdict returns the list's verdict after the import, unless a change adds its first resource or removes its last.
func (l List) GetVerdict() listcoverage.Verdict { return l.ledger.SelectVerdict(l.Coverage) }

// HasPatient reports whether AddVerdict has added the verdict of one of the chart's patients.
func (l List) HasPatient() bool { return l.ledger.NeedsVerdict }

// NeedsMerge reports whether the list has a change, a visit or a new verdict.
func (l List) NeedsMerge() bool { return l.HasItems || l.GetVerdict() != l.ledger.Stored }

// ClearLists removes everything that VisitLists would visit.
func (p *Plan) ClearLists() error { return p.byList.Close() }
