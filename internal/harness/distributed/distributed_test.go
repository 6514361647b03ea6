package distributed

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
)

func encodePart(t *testing.T, part *Part) []byte {
	var encoded bytes.Buffer
	if err := part.Encode(&encoded); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func TestPartRoundTripAndRejection(t *testing.T) {
	random, part := rand.New(rand.NewPCG(1, 1)), &Part{Problem: "line one\nline two"}
	for range 300 {
		part.Operations.Append(history.Operation{
			Scheduled: time.Duration(random.Int64N(1e12) - 1e6), Call: time.Duration(random.Int64N(1e12)), Return: time.Duration(random.Int64N(1e12)),
			Value: history.ValueID(random.Uint64()), Key: random.Uint32N(1000), Client: random.Uint32(), ClockErrorMicroseconds: random.Uint32(),
			Kind: history.Kind(random.IntN(2)), Outcome: history.Outcome(random.IntN(5)), Workload: uint8(random.Uint32()),
			Rounds: uint8(random.Uint32()), WaitedForHandshake: random.IntN(2) == 0, IsTombstone: random.IntN(2) == 0,
			IsConditional: random.IntN(2) == 0, IsConflict: random.IntN(2) == 0, Expected: history.ValueID(random.Uint64()), Found: history.ValueID(random.Uint64()),
		})
	}
	encoded := encodePart(t, part)
	decoded, err := DecodePart(bytes.NewReader(encoded), 1000)
	if err != nil || decoded.Problem != part.Problem || !slices.Equal(slices.Concat(decoded.Operations...), slices.Concat(part.Operations...)) {
		t.Fatalf("the decoded part differs; error is %v", err)
	}
	for expected, input := range map[string][]byte{
		"operation 299 of 300": encoded[:len(encoded)-1],
		"recording header":     []byte("not a recording\n"),
		"format version is 1":  bytes.Replace(encoded, []byte(`"FormatVersion":2`), []byte(`"FormatVersion":1`), 1),
	} {
		if _, err := DecodePart(bytes.NewReader(input), 1000); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
	if _, err := DecodePart(bytes.NewReader(encoded), 10); err == nil {
		t.Error("a key beyond the key count is accepted")
	}
}

func TestConvertHistoryBoundsOffsetDriftAndAsymmetricDelay(t *testing.T) {
	const offset, driftRate = 40 * time.Millisecond, 300e-6
	localStart, referenceStart := time.Now(), time.Unix(1_800_000_000, 0)
	toReference := func(local time.Duration) time.Duration { return offset + time.Duration(float64(local)*(1+driftRate)) }
	random, clock := rand.New(rand.NewPCG(2, 2)), &Clock{}
	var operations history.History
	for sent := time.Duration(0); sent < 10*time.Minute; sent += probeInterval {
		arrived := sent + time.Duration(random.Int64N(int64(8*time.Millisecond)))
		clock.samples = append(clock.samples, clockSample{localStart.Add(sent), localStart.Add(arrived + time.Millisecond), referenceStart.Add(toReference(arrived))})
		call := sent + time.Duration(random.Int64N(int64(probeInterval)))
		operations.Append(history.Operation{Scheduled: call, Call: call, Return: call + time.Second})
	}
	before := slices.Concat(operations...)
	clock.ConvertHistory(operations, localStart, referenceStart)
	for index, converted := range slices.Concat(operations...) {
		bound := time.Duration(converted.ClockErrorMicroseconds) * time.Microsecond
		actual := max((converted.Call - toReference(before[index].Call)).Abs(), (converted.Return - toReference(before[index].Return)).Abs())
		if actual > bound || bound > 6*time.Millisecond || converted.Return-converted.Scheduled != time.Second {
			t.Fatalf("operation %+v has an error of %v", converted, actual)
		}
	}
}

func TestCollectorWaitsForEveryPartOfItsRun(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address, collected := listener.Addr().String(), make(chan int)
	go func() {
		parts, _ := NewCollector(7, 10, 1).Collect(t.Context(), listener) // the count shows what is missing
		collected <- len(parts)
	}()
	clock, err := TrackClock(t.Context(), address, time.Now().Add(time.Minute))
	if now := time.Now(); err != nil || clock.ToLocalTime(now).Sub(now).Abs() > probeTimeout {
		t.Fatalf("error is %v, or the collector's clock is not this machine's", err)
	}
	for _, upload := range []struct {
		shard      load.Shard
		isAccepted bool
	}{
		{load.Shard{Index: 0, Count: 2, RunID: 7}, true},
		{load.Shard{Index: 0, Count: 2, RunID: 7}, true},
		{load.Shard{Index: 1, Count: 2, RunID: 8}, false},
		{load.Shard{Index: 1, Count: 3, RunID: 7}, false},
		{load.Shard{Index: 1, Count: 2, RunID: 7}, true},
		{load.Shard{Index: 99, RunID: 7}, true},
	} {
		if err := Upload(t.Context(), address, encodePart(t, &Part{Shard: upload.shard})); (err == nil) != upload.isAccepted {
			t.Fatalf("error for %+v is %v", upload, err)
		}
	}
	if count := <-collected; count != 3 {
		t.Fatalf("collected %d parts, expected 3", count)
	}
}

func TestCollectorReportsMissingParts(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	collector := NewCollector(7, 10, 0)
	if err := collector.AddPart(bytes.NewReader(encodePart(t, &Part{Shard: load.Shard{Count: 2, RunID: 7}}))); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := collector.Collect(ctx, listener); err == nil || !strings.Contains(err.Error(), "1 of 2 load processes") {
		t.Fatalf("error is %v, expected it to count the missing recording", err)
	}
}
