//go:build !linux

package timer

import (
	"errors"
	"time"
)

func sleep(time.Duration) error { return errors.ErrUnsupported }
