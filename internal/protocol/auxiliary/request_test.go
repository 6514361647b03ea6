package auxiliary

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// releasedLogs is one line of testdata/logs-0.5.0.jsonl: the accepted registers that the proposer of
// release 0.5.0 has left for the zero record ID, and the results of that release's lookups in them.
type releasedLogs struct {
	Name      string
	Registers []struct {
		ID            wire.RecordID
		Slot          [4]uint64
		Ballot, Value []byte
	}
	Lookups []struct {
		ID               uint64
		Expected, Result string
	}
}

func (l releasedLogs) lookUpRequest(request Request) string {
	for _, id := range request.ListLogIDs() {
		var accepted register.ReadResult
		for _, stored := range l.Registers {
			if slot := stored.Slot; stored.ID == id {
				accepted.Version = wire.Version{Counter: slot[0], UnixNano: int64(slot[1]), Origin: slot[2], Sequence: slot[3]}
				accepted.Version.Ballot = wire.Ballot(stored.Ballot)
				accepted.Value = stored.Value
			}
		}
		switch _, isFound, err := request.FindInLog(accepted); {
		case err != nil:
			return "unknown"
		case isFound:
			return "found"
		}
	}
	return "absent"
}

func TestReleasedLogsShowEveryRequestThatMayHaveTakenEffect(t *testing.T) {
	file, err := os.Open("testdata/logs-0.5.0.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	resultCounts := map[string]int{}
	for decoder := json.NewDecoder(file); decoder.More(); {
		var logs releasedLogs
		if err := decoder.Decode(&logs); err != nil {
			t.Fatal(err)
		}
		for _, lookup := range logs.Lookups {
			request := Request{ID: lookup.ID}
			var digestPrefix uint64
			version := &request.Expected // An empty text leaves it zero.
			_, _ = fmt.Sscanf(lookup.Expected, "%d %d %d %d %x", &version.Counter, &version.UnixNano, &version.Origin, &version.Sequence, &digestPrefix)
			binary.BigEndian.PutUint64(version.Digest[:], digestPrefix)
			if result := logs.lookUpRequest(request); result != lookup.Result {
				t.Errorf("%s: request %+v is %s, expected %s", logs.Name, lookup, result, lookup.Result)
			}
			resultCounts[lookup.Result]++
		}
	}
	if len(resultCounts) != 3 {
		t.Errorf("the results are %v, expected all three", resultCounts)
	}
}

func TestFenceHasTheBytesOfTheRelease(t *testing.T) {
	version, value := NewFence(wire.RecordID{}, wire.RecordID{15: 3}, 7)
	expected := fmt.Sprintf("7-0-%016x-1-%032x 01%082x%016x", 0, 3, 7, 0)
	if actual := fmt.Sprintf("%v %x", version, value); actual != expected {
		t.Errorf("the fence is %s, expected %s", actual, expected)
	}
}

func TestTruncatedLogIsAnError(t *testing.T) {
	version, value := NewFence(wire.RecordID{}, wire.RecordID{15: 2}, 1)
	value[1] = 1 // the entry count
	for length := range len(value) + 1 {
		if _, _, err := (Request{ID: 1}).FindInLog(register.ReadResult{Version: version, Value: value[:length]}); err == nil {
			t.Errorf("a log of %d bytes gave no error", length)
		}
	}
}
