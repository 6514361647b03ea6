package coordinator

import (
	"testing"

	"pickett.example/maskstore/internal/corelock"
)

func TestMain(m *testing.M) {
	corelock.Share()
	m.Run()
}
