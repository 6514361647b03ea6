package ledger

import (
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// BindingsFormat is the first format that has the types in this file.
const BindingsFormat = 4

// ChartShard holds the members of many charts, by chart ID.
type ChartShard struct {
	Charts map[string]Chart
}

// Chart lists the patients that are or were bound to one chart.
type Chart struct {
	Members      []member
	ReassignedAt int64
}

type member struct {
	Source    string
	Patient   uint64
	SameAs    uint64
	Person    optionalPerson
	Tolerated []describedPerson
	IsFormer  bool
}

// Binding ties one patient of a source to a chart.
type Binding struct {
	State      bindingState
	SourceID   string
	History    []bindingRevision
	Gaps       []gap
	MarkedKeys []string
	Coverage   []coverageEntry // since release 0.8.0
}

type bindingState struct {
	ChartID               string
	ClaimedChartID        string
	Objection             uint8
	FormerChartIDs        []string
	SameAs                uint64
	Person                optionalPerson
	Rival                 optionalPerson
	PersonStart           position
	Digest                uint64
	ConfirmedDigest       uint64
	HasLedgerConfirmation bool
}

type position struct {
	Sequence int64
	Time     int64
}

type bindingRevision struct {
	RunNumber int64
	Previous  bindingState
}

type gap struct {
	Export      Export
	Type        string
	IsComplete  bool
	Cause       uint8
	RunNumber   int64
	ClosingRuns []int64
}

type describedPerson struct {
	NameHashes          []uint64
	BirthDateHash       uint64
	HasOnlyFamilyNames  bool
	SecondInitialHashes []uint64
	SecondNameHashes    []uint64
	BirthOrder          int
	// Release 0.6.0 lacks the following, and drops them. Their zero values mean that nothing is known.
	HasGivenNames     bool
	Traits            uint8
	IdentifierHashes  []uint64
	PartialNameHashes []uint64
}

// optionalPerson has at most one element. Unlike a pointer, it tells a zero value from none in every gob stream.
type optionalPerson []describedPerson

func encodePerson(value identity.Person) describedPerson { return describedPerson(value) }

func decodePerson(stored describedPerson) identity.Person { return identity.Person(stored) }

func encodeOptionalPerson(value *identity.Person) optionalPerson {
	if value == nil {
		return nil
	}
	return optionalPerson{encodePerson(*value)}
}

func decodeOptionalPerson(stored optionalPerson) *identity.Person {
	if len(stored) == 0 {
		return nil
	}
	return new(decodePerson(stored[0]))
}

// EncodeChart returns the stored form of a chart.
func EncodeChart(value identity.Chart) Chart {
	return Chart{Members: ConvertSlice(value.Members, encodeMember), ReassignedAt: value.ReassignedAt}
}

// DecodeChart is the inverse of EncodeChart.
func DecodeChart(stored Chart) identity.Chart {
	return identity.Chart{Members: ConvertSlice(stored.Members, decodeMember), ReassignedAt: stored.ReassignedAt}
}

func encodeMember(value identity.Member) member {
	return member{
		Source:    value.Source,
		Patient:   uint64(value.Patient),
		SameAs:    uint64(value.SameAs),
		Person:    encodeOptionalPerson(value.Person),
		Tolerated: ConvertSlice(value.Tolerated, encodePerson),
		IsFormer:  value.IsFormer,
	}
}

func decodeMember(stored member) identity.Member {
	return identity.Member{
		MemberID:  identity.MemberID{Source: stored.Source, Patient: fhir.SourcePatient(stored.Patient)},
		SameAs:    fhir.SourcePatient(stored.SameAs),
		Person:    decodeOptionalPerson(stored.Person),
		Tolerated: ConvertSlice(stored.Tolerated, decodePerson),
		IsFormer:  stored.IsFormer,
	}
}

// EncodeBindings returns the stored form of a shard's bindings.
func EncodeBindings(bindings map[fhir.SourcePatient]identity.Binding) map[uint64]Binding {
	return convertMap(bindings, func(patient fhir.SourcePatient, value identity.Binding) (uint64, Binding) {
		return uint64(patient), encodeBinding(value)
	})
}

// DecodeBindings is the inverse of EncodeBindings.
func DecodeBindings(bindings map[uint64]Binding) map[fhir.SourcePatient]identity.Binding {
	return convertMap(bindings, func(patient uint64, stored Binding) (fhir.SourcePatient, identity.Binding) {
		return fhir.SourcePatient(patient), decodeBinding(stored)
	})
}

func encodeBinding(value identity.Binding) Binding {
	return Binding{
		State:      encodeBindingState(value.State),
		SourceID:   value.SourceID,
		History:    ConvertSlice(value.History, encodeBindingRevision),
		Gaps:       ConvertSlice(value.Gaps, encodeGap),
		MarkedKeys: value.MarkedKeys,
		Coverage:   ConvertSlice(value.Coverage, encodeCoverageEntry),
	}
}

func decodeBinding(stored Binding) identity.Binding {
	return identity.Binding{
		State:      decodeBindingState(stored.State),
		SourceID:   stored.SourceID,
		History:    ConvertSlice(stored.History, decodeBindingRevision),
		Gaps:       ConvertSlice(stored.Gaps, decodeGap),
		MarkedKeys: stored.MarkedKeys,
		Coverage:   ConvertSlice(stored.Coverage, decodeCoverageEntry),
	}
}

func encodeBindingState(value identity.State) bindingState {
	return bindingState{
		ChartID:               value.ChartID,
		ClaimedChartID:        value.ClaimedChartID,
		Objection:             uint8(value.Objection),
		FormerChartIDs:        value.FormerChartIDs,
		SameAs:                uint64(value.SameAs),
		Person:                encodeOptionalPerson(value.Person),
		Rival:                 encodeOptionalPerson(value.Rival),
		PersonStart:           position(value.PersonStart),
		Digest:                value.Digest,
		ConfirmedDigest:       value.ConfirmedDigest,
		HasLedgerConfirmation: value.HasLedgerConfirmation,
	}
}

func decodeBindingState(stored bindingState) identity.State {
	return identity.State{
		ChartID:               stored.ChartID,
		ClaimedChartID:        stored.ClaimedChartID,
		Objection:             identity.Objection(stored.Objection),
		FormerChartIDs:        stored.FormerChartIDs,
		SameAs:                fhir.SourcePatient(stored.SameAs),
		Person:                decodeOptionalPerson(stored.Person),
		Rival:                 decodeOptionalPerson(stored.Rival),
		PersonStart:           identity.Position(stored.PersonStart),
		Digest:                stored.Digest,
		ConfirmedDigest:       stored.ConfirmedDigest,
		HasLedgerConfirmation: stored.HasLedgerConfirmation,
	}
}

func encodeBindingRevision(value identity.Revision) bindingRevision {
	return bindingRevision{
		RunNumber: value.RunNumber,
		Previous:  encodeBindingState(value.Previous),
	}
}

func decodeBindingRevision(stored bindingRevision) identity.Revision {
	return identity.Revision{
		RunNumber: stored.RunNumber,
		Previous:  decodeBindingState(stored.Previous),
	}
}

func encodeGap(value identity.Gap) gap {
	return gap{
		Export:      Export(value.Export),
		Type:        value.Type,
		IsComplete:  value.IsComplete,
		Cause:       uint8(value.Cause),
		RunNumber:   value.RunNumber,
		ClosingRuns: value.ClosingRuns,
	}
}

func decodeGap(stored gap) identity.Gap {
	return identity.Gap{
		Export:      order.Export(stored.Export),
		Type:        stored.Type,
		IsComplete:  stored.IsComplete,
		Cause:       identity.GapCause(stored.Cause),
		RunNumber:   stored.RunNumber,
		ClosingRuns: stored.ClosingRuns,
	}
}
