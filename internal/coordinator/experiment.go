package coordinator

import (
	"os"
	"strconv"
)

func knob(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return d
}

var (
	xNarrow        = knob("X_NARROW", 1)
	xYield         = knob("X_YIELD", 4)
	xShare         = knob("X_SHARE", 1)
	xPool          = knob("X_POOL", 1)
	xValues        = knob("X_VALUES", 1)
	xChoice        = knob("X_CHOICE", 1)
	xCommit        = knob("X_COMMIT", 0)
	xHedge         = knob("X_HEDGE", 2000)
	xOmit          = knob("X_OMIT", 1)
	xHint          = knob("X_HINT", 1)
	xHotValues     = knob("X_HOTVALUES", 1)
	xHedgeInterval = knob("X_HEDGEINT", 50)
	xWait          = knob("X_WAIT", 32)
	xSlots         = knob("X_SLOTS", 512)
)
