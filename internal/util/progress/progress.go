// Package progress draws progress bars for long-running commands.
package progress

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// Bar is safe for concurrent use. Call Add64 or Set64 to advance it and Exit to end it.
type Bar = progressbar.ProgressBar

// UnitBytes makes a bar format its count as a byte size.
const UnitBytes = "B"

// NewBar returns a bar with a count, a rate and the remaining time. A total of -1 means
// unknown. The bar is drawn on output only if that is a terminal, so logs stay clean.
func NewBar(output io.Writer, description string, total int64, unit string) *Bar {
	if file, ok := output.(*os.File); !ok || !term.IsTerminal(int(file.Fd())) {
		output = io.Discard
	}
	if total == 0 {
		total = -1 // the library rejects a maximum of 0
	}
	rate := progressbar.OptionShowIts()
	if unit == UnitBytes {
		rate = progressbar.OptionShowBytes(true)
	}
	return progressbar.NewOptions64(total,
		progressbar.OptionSetWriter(output),
		progressbar.OptionSetVisibility(output != io.Discard),
		progressbar.OptionSetSpinnerChangeInterval(0), // any other interval starts a goroutine that Exit does not end
		progressbar.OptionSetDescription(description),
		progressbar.OptionSetItsString(unit),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionOnCompletion(func() { _, _ = io.WriteString(output, "\n") }),
		rate,
	)
}
