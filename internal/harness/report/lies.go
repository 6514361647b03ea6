package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// LieRun is one run of a LieComparison, with a report for each value size.
type LieRun struct {
	Name        string    `json:"name"`
	IsReference bool      `json:"is_reference"` // the servers were stopped instead of lying
	Reports     []*Report `json:"reports"`
}

// LieComparison holds runs in the order of time. The first one is a reference.
type LieComparison []LieRun

// listReadP99s returns the name and the read p99 of each pair of value size and workload.
func (r LieRun) listReadP99s() (names []string, p99s []float64) {
	for _, report := range r.Reports {
		for _, workload := range report.listWorkloads() {
			names, p99s = append(names, workload.Name+", "+report.Name), append(p99s, workload.Reads.P99)
		}
	}
	return names, p99s
}

// getReferenceP99 returns the mean of a column's p99 in the nearest references before and after the run at index.
func (c LieComparison) getReferenceP99(index, column int) float64 {
	before := index
	for !c[before].IsReference {
		before--
	}
	after := before // An interrupted comparison has no last reference.
	if offset := slices.IndexFunc(c[index:], func(run LieRun) bool { return run.IsReference }); offset >= 0 {
		after = index + offset
	}
	_, earlier := c[before].listReadP99s()
	_, later := c[after].listReadP99s()
	return (earlier[column] + later[column]) / 2
}

// ListProblems returns the problems of every run.
func (c LieComparison) ListProblems() (problems []string) {
	for _, run := range c {
		for _, report := range run.Reports {
			for _, problem := range report.Problems {
				problems = append(problems, fmt.Sprintf("%s, %s: %s", run.Name, report.Name, problem))
			}
		}
	}
	return problems
}

// WriteText writes each run's read p99s with their ratios to the references. The last line has the highest ratio.
func (c LieComparison) WriteText(output io.Writer) error {
	var (
		text          strings.Builder
		rows, columns []string
		maxRatio      float64
		worstBehavior string
	)
	for index, run := range c {
		var p99s []float64
		columns, p99s = run.listReadP99s()
		row := run.Name
		for column, p99 := range p99s {
			if row += fmt.Sprintf("\t%.1f", p99); run.IsReference {
				continue
			}
			ratio := p99 / c.getReferenceP99(index, column)
			if row += fmt.Sprintf(" (%.2fx)", ratio); ratio > maxRatio {
				maxRatio, worstBehavior = ratio, run.Name
			}
		}
		rows = append(rows, row)
	}
	writeTable(&text, "read p99 (ms)\t"+strings.Join(columns, "\t"), rows)
	for _, problem := range c.ListProblems() {
		fmt.Fprintln(&text, "PROBLEM:", problem)
	}
	fmt.Fprintf(&text, "RESULT max_ratio=%.2f behavior=%s\n", maxRatio, worstBehavior)
	_, err := io.WriteString(output, text.String())
	return err
}
