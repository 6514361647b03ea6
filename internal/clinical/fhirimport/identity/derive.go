package identity

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// This file derives bindings from a source's ledger, if that was stored before there were bindings or was restored.

// Verdict is what a ledger from before bindings says about the identity in a row's chart. Its values are stored.
type Verdict uint8

// The values of Verdict.
const (
	NoVerdict        Verdict = iota
	DisputedVerdict          // the row had an open conflict about the identity, or was withheld because of one
	ConfirmedVerdict         // an operator has confirmed that the row's Patient is the chart's other person
)

// Evidence is what a ledger from before bindings has recorded about identity. It is zero in every later statement.
type Evidence struct {
	Verdict Verdict
	Person  fhir.PersonHashes // of the last merged version of a Patient; zero if it is unknown
}

// LedgerRow is what a row of a ledger shows about the row's patient.
type LedgerRow struct {
	Evidence
	Patient   fhir.SourcePatient
	SameAs    fhir.SourcePatient
	ChartID   string
	SourceID  string      // of the resource if that is the Patient, and otherwise empty
	Base      fhir.Digest // of the Patient, and otherwise zero
	RunNumber int64       // of the last run that stated the resource
	IsPresent bool        // the source has the resource in this chart, or may have it there
	IsMerged  bool        // import has put the resource into the list, and has not removed it
}

// HoldsChart reports whether the row requires a binding to its chart.
func (r LedgerRow) HoldsChart() bool {
	return r.IsPresent || (r.IsMerged && r.Verdict == DisputedVerdict)
}

// AddLedgerRows makes the binding hold every chart in which the ledger has the patient. It blocks the binding if
// those are several charts, or if the ledger has a dispute.
func (b *Binding) AddLedgerRows(rows []LedgerRow) {
	// The bound chart is the one with the entries, and not the one from which they were withheld.
	merged := slices.DeleteFunc(slices.Clone(rows), func(row LedgerRow) bool { return !row.IsMerged })
	for _, row := range slices.Concat(merged, rows) {
		b.SourceID = cmp.Or(b.SourceID, row.SourceID)
		if row.Patient == fhir.HashPatientID(row.ChartID) {
			b.SourceID = row.ChartID
		}
		switch heldCharts := b.ListHeldCharts(); {
		case !row.HoldsChart():
			continue
		case len(heldCharts) == 0:
			b.ChartID = row.ChartID
			b.ClaimedChartID = cmp.Or(b.ClaimedChartID, row.ChartID)
			b.SameAs = cmp.Or(b.SameAs, row.SameAs)
		case !slices.Contains(heldCharts, row.ChartID):
			b.FormerChartIDs = addChart(b.FormerChartIDs, row.ChartID)
			b.ClaimedChartID = row.ChartID
			b.Objection = Inconsistent
		}
		isDisputed := row.Verdict == DisputedVerdict && row.ChartID == b.ChartID
		if isDisputed && (b.ConfirmedDigest == 0 || b.HasLedgerConfirmation) {
			b.ConfirmedDigest = 0
			b.Objection = Inconsistent
		}
	}
}

// FindPatientRow returns the row of the Patient resource in the bound chart, if there is one.
func (b Binding) FindPatientRow(rows []LedgerRow) (LedgerRow, bool) {
	for _, row := range rows {
		hadPatient := row.IsPresent || row.Person != fhir.PersonHashes{}
		if row.ChartID == b.ChartID && row.SourceID != "" && hadPatient {
			return row, true
		}
	}
	return LedgerRow{}, false
}

// lostPerson stands for a Patient whose name nothing has recorded. It contradicts everybody who has a name.
var lostPerson = Person{NameHashes: []uint64{1}}

// RecoverPerson returns the person of a Patient's row. value is that of the chart's Patient record.
// It returns nil if a client has changed the birth date or removed the name there.
func RecoverPerson(source string, row LedgerRow, value []byte) *Person {
	isRecorded := row.Person != fhir.PersonHashes{}
	fullURL := fhir.FormatFullURL(source, fhir.Name("Patient/"+row.SourceID))
	for _, entry := range cmp.Or(fhir.ParseBundle(value), fhir.NewBundle()).Entries {
		person := ParsePerson(entry.GetResource())
		hashes := fhir.HashPerson(entry.GetResource())
		// A client may have added a name to the source's entry, which leaves it the same person.
		hasEditedNames := entry.GetSourceURL() == fullURL && hashes[1] == row.Person[1] && person.Matches(person)
		if isRecorded && (hashes == row.Person || hasEditedNames) {
			return &person
		}
		isUnedited := entry.GetDescription().Digest.HasSameContent(row.Base)
		if !isRecorded && (isUnedited || (entry.GetSourceURL() == fullURL && !person.isZero())) {
			return &person
		}
	}
	return nil
}
