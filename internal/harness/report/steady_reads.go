package report

import "pickett.example/maskstore/internal/harness/history"

// SummarizeSteadyReads describes the measured reads of input that overlap neither its total outage nor the recovery allowance.
func SummarizeSteadyReads(input *Input) Percentiles {
	isSteadyRead := func(operation *history.Operation) bool {
		return operation.Kind == history.Read && input.isSteady(operation)
	}
	return filter{matches: isSteadyRead}.summarize(input).Reads
}
