package records

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/erasurelist"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// s4ops-8: after a recovery in epoch 3, settle has chosen the list from before the departure, and a restore's fence has committed that choice.
func TestChoiceOfAListFromBeforeADepartureIsWithheld(t *testing.T) {
	knownbug.ExpectFailure(t, "s4ops-8", "expected errDeparted", func(t *testing.T) {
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
	})
}
