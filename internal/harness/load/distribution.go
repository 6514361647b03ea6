package load

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"time"
)

// The values of Workload.KeyDistribution.
const (
	zipfKeys    = "zipf"
	uniformKeys = "uniform"
	burstKeys   = "burst" // one key for each burst, in rotation
)

// The values of Sizes.Distribution.
const (
	fixedSizes     = "fixed"
	uniformSizes   = "uniform"
	lognormalSizes = "lognormal"
)

const (
	zipfExponent   = 0.99
	lognormalSigma = 1.0 // p99 is 6.2 times the mean
)

// Sizes is a distribution of value sizes.
type Sizes struct {
	Distribution string `toml:"distribution"`
	MeanBytes    int    `toml:"bytes"`
}

func (s *Sizes) normalize() error {
	s.Distribution = cmp.Or(s.Distribution, fixedSizes)
	s.MeanBytes = cmp.Or(s.MeanBytes, 2048)
	return errors.Join(
		CheckChoice("values.distribution", s.Distribution, fixedSizes, uniformSizes, lognormalSizes),
		CheckRange("values.bytes", s.MeanBytes, headerBytes, maxValueBytes),
	)
}

func (s *Sizes) drawSize(random *rand.Rand) int {
	size := float64(s.MeanBytes)
	switch s.Distribution {
	case uniformSizes:
		size *= 2 * random.Float64()
	case lognormalSizes:
		size *= math.Exp(lognormalSigma*random.NormFloat64() - lognormalSigma*lognormalSigma/2)
	}
	return int(min(max(size, headerBytes), maxValueBytes))
}

// keySampler draws the key of an operation that arrives at the given time.
type keySampler func(random *rand.Rand, at time.Duration) uint32

func newKeySampler(workload *Workload) keySampler {
	switch workload.KeyDistribution {
	case uniformKeys:
		return func(random *rand.Rand, _ time.Duration) uint32 { return uint32(random.IntN(workload.KeyCount)) }
	case burstKeys:
		return func(_ *rand.Rand, at time.Duration) uint32 {
			return uint32(int(at/workload.BurstInterval.Duration) % workload.KeyCount)
		}
	default:
		return newZipfSampler(workload.KeyCount)
	}
}

// newZipfSampler draws key k with probability proportional to (k+1)^-zipfExponent, by
// rejection-inversion (Hörmann and Derflinger, 1996). rand.Zipf needs an exponent above 1.
func newZipfSampler(keyCount int) keySampler {
	const power = 1 - zipfExponent
	getDensity := func(x float64) float64 { return math.Pow(x, -zipfExponent) }
	integrate := func(x float64) float64 { return math.Expm1(power*math.Log(x)) / power }
	invert := func(area float64) float64 { return math.Exp(math.Log1p(area*power) / power) }
	lowest, highest := integrate(1.5)-1, integrate(float64(keyCount)+0.5)
	alwaysAccepted := 2 - invert(integrate(2.5)-getDensity(2))
	return func(random *rand.Rand, _ time.Duration) uint32 {
		for {
			area := lowest + random.Float64()*(highest-lowest)
			x := invert(area)
			rank := min(max(math.Round(x), 1), float64(keyCount))
			if rank-x <= alwaysAccepted || area >= integrate(rank+0.5)-getDensity(rank) {
				return uint32(rank) - 1
			}
		}
	}
}
