package scan

// maxListedCount bounds the records in the pages that one Copier holds. Each takes up to 3 kB of memory.
// With a page and its copies taking 100 ms, that allows 160,000 records a second.
const maxListedCount = 1 << 14

// listingLoad is what the pagers of one Copier share.
type listingLoad struct {
	meanCount float64 // a moving average of the records in a page
	lastCount int
	listers   sourceSelector // see digestRound
}

func (l *listingLoad) addSample(recordCount int) {
	l.meanCount += (float64(recordCount) - l.meanCount) / 8
	l.lastCount = recordCount
}

// getScanLimit allows many scans while the pages are short, because each takes several round trips.
func (l *listingLoad) getScanLimit() int {
	return min(maxScanCount, int(maxListedCount/(l.meanCount+1)))
}
