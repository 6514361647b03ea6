package server

import (
	"testing"
	"time"
)

func TestBusySyncIntervalFallsAsStoresBecomeFrequent(t *testing.T) {
	for storesPerSecond, expected := range map[int]time.Duration{
		400: maxSyncInterval, 1_000: maxSyncInterval, 4_000: 2 * time.Millisecond, 50_000: minSyncInterval,
	} {
		storeGap := updateStoreGap(0, time.Hour, 1) // An idle period must not have a lasting effect.
		for range 50 {
			storeGap = updateStoreGap(storeGap, 5*time.Millisecond, storesPerSecond/200)
		}
		if actual := getBusySyncInterval(storeGap).Round(10 * time.Microsecond); actual != expected {
			t.Errorf("at %d Stores/s the interval is %v, expected %v", storesPerSecond, actual, expected)
		}
	}
}
