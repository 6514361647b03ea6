package report

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/harness/history"
)

// Rounds describes the rounds of the successful reads.
type Rounds struct {
	Counts []int   `json:"counts"` // indexed by the number of rounds
	Mean   float64 `json:"mean"`
	P99    int     `json:"p99"`
	Max    int     `json:"max"`
}

func summarizeRounds(counts []int) Rounds {
	rounds := Rounds{}
	total, cumulative := 0, 0
	for _, count := range counts {
		total += count
	}
	for roundCount, count := range counts {
		if count == 0 {
			continue
		}
		if cumulative*100 < total*99 {
			rounds.P99 = roundCount
		}
		cumulative += count
		rounds.Max = roundCount
		rounds.Mean += float64(roundCount*count) / float64(total)
	}
	rounds.Counts = counts[:rounds.Max+1]
	return rounds
}

// Fairness describes the successful writes per client, among the clients that tried to write.
type Fairness struct {
	ClientCount int `json:"client_count"`
	Min         int `json:"min_writes"`
	Median      int `json:"median_writes"`
	Max         int `json:"max_writes"`
}

func summarizeFairness(writesByClient map[uint32]int) Fairness {
	counts := slices.Sorted(maps.Values(writesByClient))
	if len(counts) == 0 {
		return Fairness{}
	}
	return Fairness{ClientCount: len(counts), Min: counts[0], Median: counts[len(counts)/2], Max: counts[len(counts)-1]}
}

func (r *Report) addCounts(input *Input) {
	r.Failures = map[string]int{}
	roundCounts, writesByClient := make([]int, 256), map[uint32]int{}
	arrivalCount, handshakeCount := 0, 0
	for operation := range input.measuredOperations {
		arrivalCount++
		if operation.IsConditional && operation.Outcome == history.Succeeded {
			r.ConditionalCount++
		}
		if operation.WaitedForHandshake {
			handshakeCount++
		}
		switch {
		case operation.Outcome != history.Succeeded:
			r.Failures[operation.Kind.String()+" "+operation.Outcome.String()]++
			if operation.Kind == history.Write {
				writesByClient[operation.Client] += 0 // a starved writer must appear
			}
		case operation.Kind == history.Read:
			roundCounts[operation.Rounds]++
		case operation.IsConflict:
			r.ConflictCount++
			writesByClient[operation.Client] += 0
		default:
			writesByClient[operation.Client]++
		}
	}
	r.ReadRounds, r.Writers = summarizeRounds(roundCounts), summarizeFairness(writesByClient)
	r.HandshakeShare = float64(handshakeCount) / float64(max(arrivalCount, 1))
	r.addThroughput(input)
}

func (r *Report) addThroughput(input *Input) {
	var completedByKind [2]int
	for operation := range input.Recording.Operations.All {
		if input.isLoad(operation) && operation.Outcome == history.Succeeded && input.isInWindow(operation.Return) {
			completedByKind[operation.Kind]++
		}
	}
	completedCount := completedByKind[history.Read] + completedByKind[history.Write]
	r.OperationsPerSecond = float64(completedCount) / r.Seconds
	r.WritesPerSecond = float64(completedByKind[history.Write]) / r.Seconds
	for _, group := range r.Usage {
		r.CPUMicrosecondsPerOperation += group.CPUSeconds * 1e6 / float64(max(completedCount, 1))
	}
}
