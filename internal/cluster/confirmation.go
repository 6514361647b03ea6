package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"pickett.example/maskstore/internal/util/clock"
)

// maxBootTimeChange is how far the wall clock may move against the uptime while a saved confirmation counts.
const maxBootTimeChange = time.Minute

// getBootTime returns the wall time at which the uptime was zero. A reboot or a step of the wall clock changes it.
func getBootTime() time.Time { return time.Now().Round(0).Add(-clock.GetUptime()) }

// getBootID returns Linux's ID of this boot, or "". A host whose wall clock starts from a fixed time repeats its boot time.
func getBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}

// formatConfirmation returns the content of confirmedFileName.
func formatConfirmation(confirmedAt time.Time) []byte {
	return fmt.Appendf(nil, "%s\nboot %s %s\n", confirmedAt.UTC().Format(time.RFC3339Nano), getBootTime().UTC().Format(time.RFC3339), getBootID())
}

// readConfirmation returns the zero time unless the file is from this boot and has a past time, which only causes another confirmation.
// After a reboot the age is unknown, because the wall clock may have resumed from the shutdown.
func (s *Store) readConfirmation() (confirmedAt time.Time) {
	text, _ := os.ReadFile(filepath.Join(s.directory, confirmedFileName))
	timeText, bootText, _ := strings.Cut(strings.TrimSpace(string(text)), "\nboot ")
	bootTimeText, bootID, _ := strings.Cut(bootText, " ")
	bootTime, _ := time.Parse(time.RFC3339, bootTimeText)
	isSameBoot := bootID == getBootID() && getBootTime().Sub(bootTime).Abs() <= maxBootTimeChange
	if !isSameBoot || confirmedAt.UnmarshalText([]byte(timeText)) != nil || confirmedAt.After(time.Now()) {
		return time.Time{}
	}
	return confirmedAt
}
