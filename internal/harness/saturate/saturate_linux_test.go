package saturate

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/corelock"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestMain(m *testing.M) {
	corelock.Reserve()
	clustertest.Main(m)
}

func TestOneServerAnswersASaturatingAndAPacedLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	options := Options{
		BinaryPath: clustertest.BuildBinary(t, "maskstore"), ClientCount: 2000, RecordCount: 100, ValueBytes: 1500,
		Rates: []int{0, 8000}, Duration: 500 * time.Millisecond, CachedShare: 0.5,
	}
	var results []Result
	if err := Run(t.Context(), options, func(result Result) { results = append(results, result) }); err != nil {
		t.Fatal(err)
	}
	if len(results) != len(options.Rates) {
		t.Fatalf("there are %d results, expected %d", len(results), len(options.Rates))
	}
	for _, result := range results {
		if result.RequestsPerSecond == 0 || result.UsedCores == 0 || result.RefusedCount > 0 {
			t.Errorf("the result is %q, expected answers and no refusal", result)
		}
	}
}
