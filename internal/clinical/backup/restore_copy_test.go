package backup

import (
	"testing"

	"pickett.example/maskstore/internal/records/provenance"
)

// The copy's own version would hide from a later backup that its value is stale.
func TestCopyDuringARecoveryNamesTheVersionOfItsValue(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.PutText("base")
	survivor := c.Memory.Records[formatKey(0)]
	c.SetRecovery(survivor, true)
	copied := (&recordRestorer{Cluster: c.Cluster}).newCopy(survivor, survivor.Value)
	if source := provenance.GetSourceVersion(copied, survivor.Version.NextSlot()); source != survivor.Version {
		t.Errorf("the copy names the source version %s, expected %s", source, survivor.Version)
	}
}
