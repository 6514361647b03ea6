package bulk

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestRateIsLimited(t *testing.T) {
	startedAt := time.Now()
	err := RunTasks(t.Context(), Options{RecordsPerSecond: 50}, func(_ context.Context, submit SubmitFunc) (err error) {
		for range 11 {
			err = errors.Join(err, submit(Task{Run: func(context.Context) error { return nil }}))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if elapsed := time.Since(startedAt); elapsed < 195*time.Millisecond {
		t.Errorf("11 tasks at 50 per second took %v, expected at least 200ms", elapsed)
	}
}
