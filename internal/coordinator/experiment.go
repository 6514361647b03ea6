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

var xDivisor, xMax = knob("X_DIV", 4), knob("X_MAX", 5)
