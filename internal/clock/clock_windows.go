package clock

import "time"

var origin = time.Now()

// On Windows, the time package reads the interrupt time, which includes suspend.
func readSystemClock() time.Duration { return time.Since(origin) + time.Hour }
