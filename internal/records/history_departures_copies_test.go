package records

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/provenance"
)

// s4ops-8: after a recovery in epoch 3, settle has chosen the list from before the departure, and a restore's fence has committed that choice.
func TestChoiceOfAListFromBeforeADepartureIsWithheld(t *testing.T) {
	const key = "Patient/42/AllergyIntolerance"
	imported, choice := wire.Version{}.NextSlot(), wire.Version{Counter: 1 << 62, UnixNano: 1}
	record := Record{Version: choice, Plaintext: envelope.Plaintext{
		Key: key, Value: []byte("the former patient's entries"), Provenance: provenance.EncodeSourceVersion(choice, imported),
	}}
	loadDepartures := func(string) (chartDepartures, error) {
		lists := map[string]erasurelist.Departure{key: {ClusterID: "own", ETag: erasurelist.NewETag(imported.NextSlot())}}
		return chartDepartures{
			Departures: erasurelist.Departures{Lists: lists}, clusterID: "own", generation: 3, checkNoneIsLost: func() error { return nil },
		}, nil
	}
	archived := history.Entry{ETag: choice, IsCommitted: true, CommitEpoch: 5}
	if err := checkFollowsDepartures(record, archived, loadDepartures); !errors.Is(err, errDeparted) {
		t.Errorf("error = %v, expected errDeparted", err)
	}
}

// s4ops-8
func TestCopyOfAListIsServedOnlyIfItsSourceHasFollowedTheDeparture(t *testing.T) {
	const key = "Patient/42/AllergyIntolerance"
	earlier, choice := wire.Version{}.NextSlot(), wire.Version{Counter: 1 << 62, UnixNano: 1}
	first := earlier.NextSlot()
	plaintext := envelope.Plaintext{Key: key, Value: []byte("entries")}
	newChoice := func(source wire.Version) Record {
		record := Record{Version: choice, Plaintext: plaintext}
		record.Provenance = provenance.EncodeSourceVersion(choice, source)
		return record
	}
	newRestoredCopy := func(slot wire.Version) Record {
		restored := provenance.Provenance{Origin: provenance.Origin{BackupTime: 1}, BackupPosition: provenance.NewBackupPosition("own", 1, slot)}
		return Record{Version: choice.NextSlot(), Plaintext: restored.AttachToSuccessor(plaintext, choice)}
	}
	loadDepartures := func(string) (chartDepartures, error) {
		lists := map[string]erasurelist.Departure{key: {ClusterID: "own", ETag: erasurelist.NewETag(first)}}
		return chartDepartures{Departures: erasurelist.Departures{Lists: lists}, clusterID: "own", generation: 3}, nil
	}
	for name, test := range map[string]struct {
		record   Record
		expected error
	}{
		"choice of the first list": {newChoice(first), nil},
		"choice of a later edit":   {newChoice(first.NextSlot()), nil},
		"choice of a blind write":  {newChoice(wire.Version{Counter: 2, UnixNano: 1}), errDeparted},
		"copy of an earlier list":  {newRestoredCopy(earlier), errDeparted},
		"copy of the first list":   {newRestoredCopy(first), nil},
	} {
		archived := history.Entry{ETag: test.record.Version, IsCommitted: true, CommitEpoch: 5}
		if err := checkFollowsDepartures(test.record, archived, loadDepartures); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}
