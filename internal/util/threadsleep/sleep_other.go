//go:build !linux

package threadsleep

import "time"

func sleepInKernel(duration time.Duration) { time.Sleep(duration) }
