package runner

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/distributed"
	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/scenario"
)

// BenchmarkMergeContractRun decodes, checks and summarizes as many operations as a contract run records.
// They do not overlap, which is the checker's easiest case.
func BenchmarkMergeContractRun(b *testing.B) {
	const partCount, interval = 80, 30 * time.Microsecond
	s, err := scenario.Load("../../../scenarios/contract-lying-and-paused.toml", []string{"preload=none"})
	if err != nil {
		b.Fatal(err)
	}
	options := newOptions(b)
	local, err := createLocalCluster(s.Cluster, options)
	if err != nil {
		b.Fatal(err)
	}
	defer local.close()
	e, err := newExperiment(s, local.ClientConfigPath(), options)
	if err != nil {
		b.Fatal(err)
	}
	parts, recordings := make([]*distributed.Part, partCount), make([]bytes.Buffer, partCount)
	for index := range parts {
		parts[index] = &distributed.Part{Shard: load.Shard{Index: index, Count: partCount}, RoundTrips: slices.Repeat([]time.Duration{interval}, len(local.Servers))}
	}
	random, values := rand.New(rand.NewPCG(1, 1)), make([]history.ValueID, s.KeyCount)
	for at := interval; at < s.GetEnd(); at += interval {
		key := uint32(math.Pow(float64(s.KeyCount), random.Float64())) - 1
		operation := history.Operation{Scheduled: at, Call: at, Return: at + time.Duration(random.Int64N(int64(interval))), Key: key, Client: uint32(random.IntN(s.CountClients()))}
		if random.IntN(11) == 0 {
			operation.Kind, values[key] = history.Write, history.ValueID(at)
		}
		operation.Value = values[key]
		parts[operation.Client%partCount].Operations.Append(operation)
	}
	for index, part := range parts {
		if err := part.Encode(&recordings[index]); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		for index := range parts {
			if parts[index], err = distributed.DecodePart(bytes.NewReader(recordings[index].Bytes()), s.KeyCount); err != nil {
				b.Fatal(err)
			}
		}
		if r := e.buildMergedReport(b.Context(), parts); len(r.Problems) > 0 {
			b.Fatalf("problems: %q", r.Problems)
		}
	}
}
