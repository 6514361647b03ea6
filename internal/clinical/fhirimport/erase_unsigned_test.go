package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
)

func (c *testCluster) useUnsignedTombstones() { bulktest.UseUnsignedTombstones(c.Connection) }

func newUnsignedErasureFixture(t *testing.T) erasureFixture {
	f := newErasureFixture(t)
	f.useUnsignedTombstones()
	return f
}
