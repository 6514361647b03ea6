package clock

import "time"

// On Windows, the time package reads the interrupt time, which includes suspend.
func readSystemUptime() time.Duration { return time.Since(origin) + time.Hour }
