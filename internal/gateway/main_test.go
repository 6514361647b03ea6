package gateway

import (
	"testing"

	"pickett.example/maskstore/internal/testutil/corelock"
)

func TestMain(m *testing.M) {
	corelock.Share()
	m.Run()
}
