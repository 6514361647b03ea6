package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// commandPollInterval is long, because the alert waits for hours and the archives record each read.
	commandPollInterval = 10 * time.Minute
	commandReadTimeout  = 10 * time.Second
	// kindDamaged labels a record that names no command of this release.
	kindDamaged commandlock.Kind = "damaged"
)

// commandGauge exports the unfinished bulk command. The gateway is the only daemon that can decrypt its record.
type commandGauge struct {
	reader commandlock.Reader
	gauges map[commandlock.Kind]prometheus.Gauge
}

func newCommandGauge(registry prometheus.Registerer, reader commandlock.Reader) commandGauge {
	vector := promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{
		Name: "maskstore_gateway_unfinished_command", Help: "1 if a bulk command of this kind was unfinished at the last poll.",
	}, []string{"kind"})
	g := commandGauge{reader: reader, gauges: map[commandlock.Kind]prometheus.Gauge{}}
	for _, kind := range []commandlock.Kind{
		commandlock.KindRestore, commandlock.KindErase, commandlock.KindRevert, commandlock.KindBindings, kindDamaged,
	} {
		g.gauges[kind] = vector.WithLabelValues(string(kind))
	}
	return g
}

func (g commandGauge) pollRecord(ctx context.Context) {
	for clock.Sleep(ctx, commandPollInterval) {
		g.updateGauges(ctx)
	}
}

// updateGauges keeps the last values if the record is unavailable.
func (g commandGauge) updateGauges(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, commandReadTimeout)
	defer cancel()
	var current commandlock.Kind
	switch state, err := commandlock.ReadState(ctx, g.reader); {
	case errors.Is(err, commandlock.ErrDamaged), state.Holder != nil && g.gauges[state.Holder.Kind] == nil:
		current = kindDamaged
	case err != nil:
		return
	case state.Holder != nil:
		current = state.Holder.Kind
	}
	for kind, gauge := range g.gauges {
		if kind == current {
			gauge.Set(1)
		} else {
			gauge.Set(0)
		}
	}
}
