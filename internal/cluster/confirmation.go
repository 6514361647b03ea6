package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"pickett.example/maskstore/internal/clock"
)

// maxBootTimeChange is how far the wall clock may move against the uptime while a saved confirmation counts.
const maxBootTimeChange = time.Minute

// getBootTime returns the wall time at which the uptime was zero. A reboot or a step of the wall clock changes it.
func getBootTime() time.Time { return time.Now().Round(0).Add(-clock.GetUptime()) }

// formatConfirmation returns the content of confirmedFileName. Release 0.3.0 wrote only the first line.
func formatConfirmation(confirmedAt time.Time) []byte {
	return fmt.Appendf(nil, "%s\nboot %s\n", confirmedAt.UTC().Format(time.RFC3339Nano), getBootTime().UTC().Format(time.RFC3339))
}

// readConfirmation returns the zero time for a missing, damaged or future time, which only causes another confirmation.
// After a reboot the age is unknown, because the wall clock may have resumed from the shutdown.
func (s *Store) readConfirmation() (confirmedAt time.Time, hasUnknownAge bool) {
	text, _ := os.ReadFile(filepath.Join(s.directory, confirmedFileName))
	timeText, bootText, hasBootTime := strings.Cut(strings.TrimSpace(string(text)), "\nboot ")
	if bootTime, _ := time.Parse(time.RFC3339, bootText); hasBootTime && getBootTime().Sub(bootTime).Abs() > maxBootTimeChange {
		return time.Time{}, true
	}
	if confirmedAt.UnmarshalText([]byte(timeText)) != nil || confirmedAt.After(time.Now()) {
		return time.Time{}, false
	}
	return confirmedAt, false
}
