package merge

import (
	"strings"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
)

// ListMergedCharts returns the IDs of the charts with which a conflict of ReasonPatientMerged links its own.
// baseURL is that of the source, or empty if it is unknown.
func (c Conflict) ListMergedCharts(baseURL string) (chartIDs []string) {
	if c.Reason != ReasonPatientMerged {
		return nil
	}
	for text := range strings.FieldsSeq(c.Digests) {
		if chartID := fhir.ParseChartReference(text, baseURL); chartID != "" {
			chartIDs = append(chartIDs, chartID)
		}
	}
	return chartIDs
}
