package ledger

import (
	"bytes"
	"encoding/gob"
	"io"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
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

// ReadSteps reads one result of WriteSteps from the chunks of an undo log in the given format.
func ReadSteps(input io.Reader, format byte) ([]merge.Step, error) {
	var steps []step
	err := gob.NewDecoder(input).Decode(&steps)
	if format < BindingsFormat {
		for index := range steps {
			steps[index].upgrade()
		}
	}
	decoded := ConvertSlice(steps, decodeStep)
	for index := range decoded {
		decoded[index].PredatesBindings = format < BindingsFormat
	}
	return decoded, err
}

// RemoveSteps is ReadSteps and WriteSteps without the steps for which isRemoved is true. The others keep their format.
func RemoveSteps(input io.Reader, isRemoved func(merge.Step) bool) (remaining []byte, isChanged bool, err error) {
	var steps []step
	if err := gob.NewDecoder(input).Decode(&steps); err != nil {
		return nil, false, err
	}
	stepCount := len(steps)
	steps = slices.DeleteFunc(steps, func(stored step) bool { return isRemoved(decodeStep(stored)) })
	var output bytes.Buffer
	err = gob.NewEncoder(&output).Encode(steps)
	return output.Bytes(), len(steps) < stepCount, err
}

// EncodeList returns the stored form of a list's ledger.
func EncodeList(value merge.Ledger) List {
	return List{
		Rows: convertMap(value.Rows, func(name fhir.Name, value merge.Row) (string, row) {
			return string(name), encodeRow(value)
		}),
		LastWriteID:    value.LastWriteID,
		Intents:        ConvertSlice(value.Intents, encodeIntent),
		Conflicts:      ConvertSlice(value.Conflicts, encodeConflict),
		Accepted:       ConvertSlice(value.Accepted, encodeConflict),
		AcceptingRuns:  encodeAcceptances(value.AcceptingRuns),
		Truncated:      Export(value.Truncated),
		Closed:         ConvertSlice(value.Closed, encodeConflict),
		CoverageStatus: uint8(value.Coverage.Status),
		CoverageFilter: value.Coverage.Filter,
	}
}

// DecodeList is the inverse of EncodeList.
func DecodeList(stored List) merge.Ledger {
	return merge.Ledger{
		Rows: convertMap(stored.Rows, func(name string, stored row) (fhir.Name, merge.Row) {
			return fhir.Name(name), decodeRow(stored)
		}),
		LastWriteID:   stored.LastWriteID,
		Intents:       ConvertSlice(stored.Intents, decodeIntent),
		Conflicts:     ConvertSlice(stored.Conflicts, decodeConflict),
		Accepted:      ConvertSlice(stored.Accepted, decodeConflict),
		AcceptingRuns: decodeAcceptances(stored.AcceptingRuns),
		Truncated:     order.Export(stored.Truncated),
		Closed:        ConvertSlice(stored.Closed, decodeConflict),
		Coverage:      listcoverage.Verdict{Status: listcoverage.Status(stored.CoverageStatus), Filter: stored.CoverageFilter},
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
		Status:          uint8(value.Status),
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
		Status:          merge.RowStatus(stored.Status),
	}
}

func encodeStatement(value merge.Statement) statement {
	return statement{
		State:          encodeState(value.State),
		Text:           value.Text,
		IsContradicted: value.IsContradicted,
		IsKept:         value.IsKept,
		Verdict:        uint8(value.Evidence.Verdict),
		Person:         person(value.Evidence.Person),
	}
}

func decodeStatement(stored statement) merge.Statement {
	return merge.Statement{
		State:          decodeState(stored.State),
		Text:           stored.Text,
		IsContradicted: stored.IsContradicted,
		IsKept:         stored.IsKept,
		Evidence: identity.Evidence{
			Verdict: identity.Verdict(stored.Verdict),
			Person:  fhir.PersonHashes(stored.Person),
		},
	}
}

func encodeState(value order.SourceState) resourceState {
	return resourceState{
		Presence:  uint8(value.Presence),
		Digest:    digest(value.Digest),
		UpdatedAt: value.UpdatedAt,
		Patient:   uint64(value.Patient),
		SameAs:    uint64(value.SameAs),
		Export:    Export(value.Export),

		VersionNumber: value.VersionNumber,
	}
}

func decodeState(stored resourceState) order.SourceState {
	return order.SourceState{
		Presence:  order.Presence(stored.Presence),
		Digest:    fhir.Digest(stored.Digest),
		UpdatedAt: stored.UpdatedAt,
		Patient:   fhir.SourcePatient(stored.Patient),
		SameAs:    fhir.SourcePatient(stored.SameAs),
		Export:    order.Export(stored.Export),

		VersionNumber: stored.VersionNumber,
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
		Detail:       value.Detail,
	}
}

func decodeConflict(stored conflict) merge.Conflict {
	return merge.Conflict{
		Key:          stored.Key,
		Resource:     stored.Resource,
		Reason:       merge.Reason(stored.Reason),
		Digests:      stored.Digests,
		Alternatives: stored.Alternatives,
		Detail:       stored.Detail,
	}
}

func encodeAcceptances(runs map[merge.Conflict]int64) map[conflict]int64 {
	return convertMap(runs, func(key merge.Conflict, run int64) (conflict, int64) { return encodeConflict(key), run })
}

func decodeAcceptances(runs map[conflict]int64) map[merge.Conflict]int64 {
	return convertMap(runs, func(key conflict, run int64) (merge.Conflict, int64) { return decodeConflict(key), run })
}

func encodeStep(value merge.Step) step {
	return step{
		Key:              value.Key,
		Name:             string(value.Name),
		RunNumber:        value.RunNumber,
		Row:              convertPointer(value.Row, encodeRow),
		Base:             digest(value.Base),
		NextBase:         digest(value.NextBase),
		IsRewritten:      value.IsRewritten,
		Text:             value.Text,
		RemovedMembers:   value.RemovedMembers,
		EndedAcceptances: encodeAcceptances(value.EndedAcceptances),
		HasMergedNotes:   value.HasMergedNotes,
	}
}

func decodeStep(stored step) merge.Step {
	return merge.Step{
		Key:              stored.Key,
		Name:             fhir.Name(stored.Name),
		RunNumber:        stored.RunNumber,
		Row:              convertPointer(stored.Row, decodeRow),
		Base:             fhir.Digest(stored.Base),
		NextBase:         fhir.Digest(stored.NextBase),
		IsRewritten:      stored.IsRewritten,
		Text:             stored.Text,
		RemovedMembers:   stored.RemovedMembers,
		EndedAcceptances: decodeAcceptances(stored.EndedAcceptances),
		HasMergedNotes:   stored.HasMergedNotes,
		HasReplacedValue: stored.ReplacedValue != nil || stored.HasEmptyValue,
	}
}
