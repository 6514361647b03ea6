package datagram

import (
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
)

func TestMessageTimeNeverStepsBack(t *testing.T) {
	path, wallClock := filepath.Join(t.TempDir(), "keys"), time.Unix(1_800_000_000, 0)
	keyring := LoadKeyring(path, testPrivateKey)
	var monotonicTime, previous time.Duration
	for index, event := range []struct {
		step      time.Duration
		isRestart bool
	}{{0, false}, {-time.Minute, false}, {0, true}, {time.Hour, false}, {-time.Minute, true}, {0, true}} {
		wallClock, monotonicTime = wallClock.Add(time.Second+event.step), monotonicTime+time.Second
		if event.isRestart {
			keyring, monotonicTime = LoadKeyring(path, testPrivateKey), 0
		}
		current := keyring.GetMessageTime(wallClock, monotonicTime)
		if err := keyring.Rotate(wallClock, pki.Identity{Role: pki.RoleServer}, []byte{1}, nil); err != nil || current < previous {
			t.Fatalf("event %d changed the time by %v with error %v, expected no step back", index, current-previous, err)
		}
		previous = current
	}
}
