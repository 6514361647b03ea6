package gateway

import (
	"context"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// commandRecord is the value of the record of the bulk commands. If it is empty, the record is unavailable.
type commandRecord struct{ value string }

func (r *commandRecord) Read(context.Context, string) (record records.Record, err error) {
	if r.value == "" {
		return record, register.ErrUnavailable
	}
	record.Version = wire.Version{}.NextSlot()
	record.Value = []byte(r.value)
	return record, nil
}

func TestGaugeNamesTheUnfinishedCommand(t *testing.T) {
	registry, record := prometheus.NewRegistry(), &commandRecord{}
	gauge := newCommandGauge(registry, record)
	for _, step := range []struct {
		value    string
		expected []string
	}{
		{`{"format":1,"holder":{"kind":"restore"}}`, []string{"restore"}},
		{"", []string{"restore"}},
		{"text", []string{"damaged"}},
		{`{"format":1}`, nil},
		{`{"format":1,"holder":{"kind":"other"}}`, []string{"damaged"}},
	} {
		record.value = step.value
		gauge.updateGauges(t.Context())
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		var kinds []string
		for _, metric := range families[0].GetMetric() {
			if metric.GetGauge().GetValue() == 1 {
				kinds = append(kinds, metric.GetLabel()[0].GetValue())
			}
		}
		if !slices.Equal(kinds, step.expected) {
			t.Errorf("with the value %q, the unfinished kinds are %q, expected %q", step.value, kinds, step.expected)
		}
	}
}
