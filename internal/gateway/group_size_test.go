package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pickett.example/maskstore/internal/gateway/limits"
)

// 0.6 stress-7
func TestWriteReservesACopyForEachMemberOfALargeGroup(t *testing.T) {
	const groupSize, valueBytes = 62, 100_000
	f := newFixture(t)
	requireNoError(t, f.handler.auditLog.Close())
	f.store.groupSize = groupSize
	options := Options{Logger: slog.New(slog.DiscardHandler), Timeout: time.Minute, HeapBytes: limits.DefaultHeapBytes}
	var err error
	f.handler, err = openHandler(f.file, options, f.store, prometheus.NewRegistry())
	requireNoError(t, err)
	var reservedBytes int
	f.store.intercept = func(context.Context, string) error {
		reservedBytes = f.getReservedBytes(limits.LargeWrite)
		return nil
	}
	f.putRecord("key", strings.Repeat("x", valueBytes))
	if expected := (groupSize + 1) * valueBytes; reservedBytes < expected {
		t.Errorf("the PUT has reserved %d bytes, expected at least %d", reservedBytes, expected)
	}
}

func (s *memoryStore) GetGroupSize() int { return cmp.Or(s.groupSize, writeCopyCount-1) }
