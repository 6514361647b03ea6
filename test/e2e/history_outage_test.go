package e2e

import (
	"errors"
	"testing"

	"pickett.example/maskstore"
)

// 0.6 promises-2
func TestValueThatOnlyAStoppedArchiveMayHaveIsUnavailable(t *testing.T) {
	c, _ := startArchivedCluster(t)
	unknown, err := c.client.Put(t.Context(), "another", []byte("value"))
	requireNoError(t, err)
	if _, err := c.client.GetVersion(t.Context(), "note", unknown); !errors.Is(err, maskstore.ErrVersionNotKept) {
		t.Errorf("with both archives, error = %v, expected ErrVersionNotKept", err)
	}
	requireNoError(t, c.RepairAgents[1].Stop())
	if _, err := c.client.GetVersion(t.Context(), "note", unknown); !errors.Is(err, maskstore.ErrUnavailable) {
		t.Errorf("with one archive, error = %v, expected ErrUnavailable", err)
	}
}
