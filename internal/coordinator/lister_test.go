package coordinator

import (
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/repair/scan"
)

func TestListingNeedsAConfirmedMap(t *testing.T) {
	f := newFixture(t)
	lister := scan.NewLister(t.Context(), f.Coordinator, f.options.Store)
	defer lister.Close()
	if _, err := lister.ListPartition(0, 50*time.Millisecond); err == nil || !strings.Contains(err.Error(), "map was last confirmed") {
		t.Errorf("ListPartition returned %v, expected an error about the confirmation", err)
	}
}
