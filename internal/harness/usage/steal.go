package usage

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"pickett.example/maskstore/internal/harness/timer"
)

// MeasureStolenCores returns how many of this virtual machine's cores, on average from start to end, were ready
// to run while its host ran something else. Without /proc the result is 0.
func MeasureStolenCores(ctx context.Context, start, end time.Time) float64 {
	if timer.SleepUntil(ctx, start) != nil {
		return 0
	}
	startedAt, secondsAtStart := time.Now(), readStolenSeconds()
	if timer.SleepUntil(ctx, end) != nil {
		return 0
	}
	return (readStolenSeconds() - secondsAtStart) / max(time.Since(startedAt), time.Second).Seconds()
}

func readStolenSeconds() float64 {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := filesystem.Stat() // It is zero after an error.
	return stat.CPUTotal.Steal
}
