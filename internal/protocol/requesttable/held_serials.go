package requesttable

import (
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// sampleInterval is the least distance of one record's samples. A request expires up to that much later than it could.
const sampleInterval = 15 * time.Second

// HeldSerials measures for how long a member has held the committed tables of some records. All times are the uptime of
// its process, and nothing is stored, so no clock step, pause or restart can overstate a duration. The zero value is ready.
type HeldSerials struct {
	// samples omits a record whose table has not changed for Retention, or since the start. Each list ascends.
	samples     map[wire.RecordID][]heldSample
	nextSweepAt time.Duration
}

// heldSample says that the member has committed a table with serial before an uptime.
type heldSample struct {
	committedBefore time.Duration
	serial          uint64
}

// RecordCommit follows each change of the record's committed table. serial is the result of ReadSerial, or 0 if unknown.
func (h *HeldSerials) RecordCommit(record wire.RecordID, serial uint64, uptime time.Duration) {
	if uptime >= h.nextSweepAt {
		h.nextSweepAt = uptime + 4*sampleInterval
		maps.DeleteFunc(h.samples, func(_ wire.RecordID, samples []heldSample) bool {
			return countHeldSamples(samples, uptime-Retention) == len(samples)
		})
	}
	if len(h.samples) == 0 {
		h.samples = map[wire.RecordID][]heldSample{}
	}
	sample := heldSample{committedBefore: uptime.Truncate(sampleInterval) + sampleInterval, serial: serial}
	samples := h.samples[record]
	samples = slices.Delete(samples, 0, max(countHeldSamples(samples, uptime-Retention)-1, 0))
	// A serial falls only if a table has lost its predecessor's, and later requests may then have that one again.
	samples = slices.DeleteFunc(samples, func(earlier heldSample) bool {
		return earlier.committedBefore >= sample.committedBefore || (earlier.serial > serial && serial != 0)
	})
	h.samples[record] = append(samples, sample)
}

// GetHeldSerial returns the value for wire.Reply.HeldSerial.
func (h *HeldSerials) GetHeldSerial(record wire.RecordID, uptime time.Duration) uint64 {
	samples := h.samples[record]
	switch heldCount := countHeldSamples(samples, uptime-Retention); {
	case heldCount == len(samples) && uptime >= Retention:
		return wire.WholeTableHeld
	case heldCount > 0:
		return samples[heldCount-1].serial
	}
	return 0
}

func countHeldSamples(samples []heldSample, latestCommit time.Duration) (count int) {
	for count < len(samples) && samples[count].committedBefore <= latestCommit {
		count++
	}
	return count
}

// HeldReport is one member's wire.Reply.HeldSerial, with the digest of its committed table.
type HeldReport struct {
	Serial    uint64
	Committed wire.TableDigest
}

// VoteOnHeldSerial returns the argument of ExpireRequests for the table with baseDigest.
// At least one of the vouchCount members that have reported as much is correct.
func VoteOnHeldSerial(reports []HeldReport, baseDigest wire.TableDigest, vouchCount int) uint64 {
	serials := make([]uint64, 0, len(reports))
	for _, report := range reports {
		if report.Serial != wire.WholeTableHeld || report.Committed == baseDigest {
			serials = append(serials, report.Serial)
		}
	}
	return SelectVouchedSerial(serials, vouchCount)
}

// SelectVouchedSerial sorts serials, and returns the highest that vouchCount of them reach, or 0.
func SelectVouchedSerial(serials []uint64, vouchCount int) uint64 {
	if len(serials) < vouchCount {
		return 0
	}
	slices.Sort(serials)
	return serials[len(serials)-vouchCount]
}
