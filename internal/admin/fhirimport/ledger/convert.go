package ledger

import (
	"encoding/gob"
	"io"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// ConvertSlice applies convert to each element. Like gob, it returns nil for an empty slice.
func ConvertSlice[From, To any](values []From, convert func(From) To) []To {
	if len(values) == 0 {
		return nil
	}
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

// ConvertValues applies convert to each value of a map. It returns nil for a nil map.
func ConvertValues[Key comparable, From, To any](values map[Key]From, convert func(From) To) map[Key]To {
	return convertMap(values, func(key Key, value From) (Key, To) { return key, convert(value) })
}

func convertMap[FromKey, ToKey comparable, From, To any](
	values map[FromKey]From,
	convert func(FromKey, From) (ToKey, To),
) map[ToKey]To {
	if values == nil {
		return nil
	}
	converted := make(map[ToKey]To, len(values))
	for key, value := range values {
		convertedKey, convertedValue := convert(key, value)
		converted[convertedKey] = convertedValue
	}
	return converted
}

func convertPointer[From, To any](value *From, convert func(From) To) *To {
	if value == nil {
		return nil
	}
	return new(convert(*value))
}

// WriteSteps writes steps as one gob stream.
func WriteSteps(output io.Writer, steps []merge.Step) error {
	return gob.NewEncoder(output).Encode(ConvertSlice(steps, encodeStep))
}

// ReadSteps reads one result of WriteSteps.
func ReadSteps(input io.Reader) ([]merge.Step, error) {
	var steps []step
	err := gob.NewDecoder(input).Decode(&steps)
	return ConvertSlice(steps, decodeStep), err
}

// EncodeList returns the stored form of a list's ledger.
func EncodeList(value merge.Ledger) List {
	return List{
		Rows: convertMap(value.Rows, func(name fhir.Name, value merge.Row) (string, row) {
			return string(name), encodeRow(value)
		}),
		LastWriteID: value.LastWriteID,
		Intents:     ConvertSlice(value.Intents, encodeIntent),
		Conflicts:   ConvertSlice(value.Conflicts, encodeConflict),
		Accepted:    ConvertSlice(value.Accepted, encodeConflict),
		AcceptingRuns: convertMap(value.AcceptingRuns, func(key merge.Conflict, run int64) (conflict, int64) {
			return encodeConflict(key), run
		}),
		Truncated:       Export(value.Truncated),
		Closed:          ConvertSlice(value.Closed, encodeConflict),
		IsDisputed:      value.IsDisputed,
		ConfirmingRun:   value.ConfirmingRun,
		ClientPatients:  ConvertSlice(value.ClientPatients, encodeChartPatient),
		IncomingPersons: ConvertSlice(value.IncomingPersons, func(value fhir.Person) person { return person(value) }),
	}
}

// DecodeList is the inverse of EncodeList.
func DecodeList(stored List) merge.Ledger {
	return merge.Ledger{
		Rows: convertMap(stored.Rows, func(name string, stored row) (fhir.Name, merge.Row) {
			return fhir.Name(name), decodeRow(stored)
		}),
		LastWriteID: stored.LastWriteID,
		Intents:     ConvertSlice(stored.Intents, decodeIntent),
		Conflicts:   ConvertSlice(stored.Conflicts, decodeConflict),
		Accepted:    ConvertSlice(stored.Accepted, decodeConflict),
		AcceptingRuns: convertMap(stored.AcceptingRuns, func(key conflict, run int64) (merge.Conflict, int64) {
			return decodeConflict(key), run
		}),
		Truncated:       merge.Export(stored.Truncated),
		Closed:          ConvertSlice(stored.Closed, decodeConflict),
		IsDisputed:      stored.IsDisputed,
		ConfirmingRun:   stored.ConfirmingRun,
		ClientPatients:  ConvertSlice(stored.ClientPatients, decodeChartPatient),
		IncomingPersons: ConvertSlice(stored.IncomingPersons, func(stored person) fhir.Person { return fhir.Person(stored) }),
	}
}

func encodeRow(value merge.Row) row {
	return row{
		Statement:       encodeStatement(value.Statement),
		Unordered:       ConvertSlice(value.Unordered, encodeStatement),
		RunNumber:       value.RunNumber,
		History:         ConvertSlice(value.History, encodeRevision),
		ChangeRunNumber: value.ChangeRunNumber,
		Edit:            (*digest)(value.Edit),
		IsRetracted:     value.IsRetracted,
		Person:          person(value.Person),
		IsWithheld:      value.IsWithheld,
		HasEndedDispute: value.HasEndedDispute,
		DisputeRun:      value.DisputeRun,
		OtherPatients:   ConvertSlice(value.OtherPatients, encodeChartPatient),
		HasRejectedMove: value.HasRejectedMove,
		IsFound:         value.IsFound,
		IsLegacy:        value.IsLegacy,
	}
}

func decodeRow(stored row) merge.Row {
	return merge.Row{
		Statement:       decodeStatement(stored.Statement),
		Unordered:       ConvertSlice(stored.Unordered, decodeStatement),
		RunNumber:       stored.RunNumber,
		History:         ConvertSlice(stored.History, decodeRevision),
		ChangeRunNumber: stored.ChangeRunNumber,
		Edit:            (*fhir.Digest)(stored.Edit),
		IsRetracted:     stored.IsRetracted,
		Person:          fhir.Person(stored.Person),
		IsWithheld:      stored.IsWithheld,
		HasEndedDispute: stored.HasEndedDispute,
		DisputeRun:      stored.DisputeRun,
		OtherPatients:   ConvertSlice(stored.OtherPatients, decodeChartPatient),
		HasRejectedMove: stored.HasRejectedMove,
		IsFound:         stored.IsFound,
		IsLegacy:        stored.IsLegacy,
	}
}

func encodeStatement(value merge.Statement) statement {
	return statement{
		State:            encodeState(value.State),
		Text:             value.Text,
		IsRemapped:       value.IsRemapped,
		IsContradicted:   value.IsContradicted,
		HidesOtherPerson: value.HidesOtherPerson,
		TargetCharts:     value.TargetCharts,
	}
}

func decodeStatement(stored statement) merge.Statement {
	return merge.Statement{
		State:            decodeState(stored.State),
		Text:             stored.Text,
		IsRemapped:       stored.IsRemapped,
		IsContradicted:   stored.IsContradicted,
		HidesOtherPerson: stored.HidesOtherPerson,
		TargetCharts:     stored.TargetCharts,
	}
}

func encodeState(value merge.SourceState) resourceState {
	return resourceState{
		Presence:  uint8(value.Presence),
		Digest:    digest(value.Digest),
		UpdatedAt: value.UpdatedAt,
		Patient:   uint64(value.Patient),
		SameAs:    uint64(value.SameAs),
		Export:    Export(value.Export),
	}
}

func decodeState(stored resourceState) merge.SourceState {
	return merge.SourceState{
		Presence:  merge.Presence(stored.Presence),
		Digest:    fhir.Digest(stored.Digest),
		UpdatedAt: stored.UpdatedAt,
		Patient:   fhir.SourcePatient(stored.Patient),
		SameAs:    fhir.SourcePatient(stored.SameAs),
		Export:    merge.Export(stored.Export),
	}
}

func encodeChartPatient(value merge.ChartPatient) chartPatient {
	return chartPatient{
		SourceURL:     value.SourceURL,
		Person:        person(value.Person),
		Digest:        digest(value.Digest),
		ConfirmingRun: value.ConfirmingRun,
	}
}

func decodeChartPatient(stored chartPatient) merge.ChartPatient {
	return merge.ChartPatient{
		SourceURL:     stored.SourceURL,
		Person:        fhir.Person(stored.Person),
		Digest:        fhir.Digest(stored.Digest),
		ConfirmingRun: stored.ConfirmingRun,
	}
}

func encodeRevision(value merge.Revision) revision {
	return revision{
		WriteID: value.WriteID,
		Base:    digest(value.Base),
	}
}

func decodeRevision(stored revision) merge.Revision {
	return merge.Revision{
		WriteID: stored.WriteID,
		Base:    fhir.Digest(stored.Base),
	}
}

func encodeIntent(value merge.Intent) intent {
	return intent{
		WriteID: value.WriteID,
		Slot:    slot(value.Slot),
		Bases:   ConvertSlice(value.Bases, encodeBase),
	}
}

func decodeIntent(stored intent) merge.Intent {
	return merge.Intent{
		WriteID: stored.WriteID,
		Slot:    merge.Slot(stored.Slot),
		Bases:   ConvertSlice(stored.Bases, decodeBase),
	}
}

func encodeBase(value merge.Base) base {
	return base{
		Name:      string(value.Name),
		Digest:    digest(value.Digest),
		IsWritten: value.IsWritten,
	}
}

func decodeBase(stored base) merge.Base {
	return merge.Base{
		Name:      fhir.Name(stored.Name),
		Digest:    fhir.Digest(stored.Digest),
		IsWritten: stored.IsWritten,
	}
}

func encodeConflict(value merge.Conflict) conflict {
	return conflict{
		Key:          value.Key,
		Resource:     value.Resource,
		Reason:       string(value.Reason),
		Digests:      value.Digests,
		Alternatives: value.Alternatives,
	}
}

func decodeConflict(stored conflict) merge.Conflict {
	return merge.Conflict{
		Key:          stored.Key,
		Resource:     stored.Resource,
		Reason:       merge.Reason(stored.Reason),
		Digests:      stored.Digests,
		Alternatives: stored.Alternatives,
	}
}

func encodeStep(value merge.Step) step {
	return step{
		Key:            value.Key,
		Name:           string(value.Name),
		RunNumber:      value.RunNumber,
		Row:            convertPointer(value.Row, encodeRow),
		Base:           digest(value.Base),
		NextBase:       digest(value.NextBase),
		IsRewritten:    value.IsRewritten,
		Text:           value.Text,
		RemovedMembers: value.RemovedMembers,
		ReplacedValue:  value.ReplacedValue,
		HasEmptyValue:  value.HasEmptyValue,
		IsFirstWrite:   value.IsFirstWrite,
	}
}

func decodeStep(stored step) merge.Step {
	return merge.Step{
		Key:            stored.Key,
		Name:           fhir.Name(stored.Name),
		RunNumber:      stored.RunNumber,
		Row:            convertPointer(stored.Row, decodeRow),
		Base:           fhir.Digest(stored.Base),
		NextBase:       fhir.Digest(stored.NextBase),
		IsRewritten:    stored.IsRewritten,
		Text:           stored.Text,
		RemovedMembers: stored.RemovedMembers,
		ReplacedValue:  stored.ReplacedValue,
		HasEmptyValue:  stored.HasEmptyValue,
		IsFirstWrite:   stored.IsFirstWrite,
	}
}
