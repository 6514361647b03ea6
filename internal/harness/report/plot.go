package report

import (
	"fmt"
	"html"
	"io"
	"math"
	"slices"
	"strings"
)

// The plot area, in pixels.
const (
	plotLeft, plotRight = 70.0, 940.0
	plotTop, plotBottom = 60.0, 400.0
)

var plotLines = []struct {
	label, color    string
	getMilliseconds func(Second) float64
}{
	{"read p50", "#56b4e9", func(s Second) float64 { return s.Reads.P50 }},
	{"read p99", "#0072b2", func(s Second) float64 { return s.Reads.P99 }},
	{"read p99.9", "#000000", func(s Second) float64 { return s.Reads.P999 }},
	{"write p99", "#e69f00", func(s Second) float64 { return s.Writes.P99 }},
}

// plot has a linear time axis and a logarithmic latency axis.
type plot struct {
	strings.Builder
	seconds                         float64
	lowestExponent, highestExponent float64
	labelRowEnds                    [4]float64 // where the last label of each row ends
}

func (p *plot) getX(seconds float64) float64 {
	return plotLeft + (plotRight-plotLeft)*min(seconds/p.seconds, 1)
}

func (p *plot) getY(milliseconds float64) float64 {
	return plotBottom - (plotBottom-plotTop)*(math.Log10(milliseconds)-p.lowestExponent)/(p.highestExponent-p.lowestExponent)
}

func (p *plot) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(p, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, html.EscapeString(text))
}

// WritePlot writes an SVG image of latency over time, with the faults marked.
func (r *Report) WritePlot(output io.Writer) error {
	p := &plot{seconds: float64(len(r.Series)), lowestExponent: 0, highestExponent: 1}
	for _, second := range r.Series {
		for _, line := range plotLines {
			if milliseconds := line.getMilliseconds(second); milliseconds > 0 {
				p.lowestExponent = min(p.lowestExponent, math.Floor(math.Log10(milliseconds)))
				p.highestExponent = max(p.highestExponent, math.Ceil(math.Log10(milliseconds)))
			}
		}
	}
	p.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 450" font-family="sans-serif" font-size="12">` + "\n")
	p.WriteString(`<rect width="960" height="450" fill="white"/>` + "\n")
	p.drawText(plotLeft, 22, `font-size="15"`, fmt.Sprintf("%s: %.0f operations/s, %d clients, %d failed", r.Name, r.OperationsPerSecond, r.ClientCount, r.TotalFailureCount))
	p.drawAxes()
	p.drawBand("warm-up", "#777777", 0, r.WarmupSeconds)
	for _, fault := range r.Faults {
		p.drawBand(fault.Name, "#d55e00", fault.StartSeconds, fault.EndSeconds)
	}
	p.drawSeries(r.Series)
	p.WriteString("</svg>\n")
	_, err := io.WriteString(output, p.String())
	return err
}

func (p *plot) drawAxes() {
	const maxTickCount = 12
	for exponent := p.lowestExponent; exponent <= p.highestExponent; exponent++ {
		for _, factor := range []float64{1, 2, 5} {
			milliseconds := factor * math.Pow(10, exponent)
			if y := p.getY(milliseconds); y >= plotTop-1 {
				fmt.Fprintf(p, "<path d=\"M%g %.1fH%g\" stroke=\"#dddddd\"/>\n", plotLeft, y, plotRight)
				p.drawText(plotLeft-6, y+4, `text-anchor="end"`, fmt.Sprintf("%.6g ms", milliseconds))
			}
		}
	}
	step := 60 * math.Ceil(p.seconds/60/maxTickCount)
	for _, shorter := range []float64{30, 10, 5, 2, 1} {
		if p.seconds/shorter <= maxTickCount {
			step = shorter
		}
	}
	for seconds := 0.0; seconds <= p.seconds; seconds += step {
		p.drawText(p.getX(seconds), plotBottom+18, `text-anchor="middle"`, fmt.Sprintf("%g s", seconds))
	}
}

// drawBand shades an interval. Its label goes on the first row with room, and is otherwise only a tooltip.
func (p *plot) drawBand(label, color string, startSeconds, endSeconds float64) {
	const characterWidth = 6
	if endSeconds == 0 {
		return
	}
	left := p.getX(startSeconds)
	fmt.Fprintf(p, "<rect x=\"%.1f\" y=\"%g\" width=\"%.1f\" height=\"%g\" fill=\"%s\" opacity=\"0.1\"><title>%s</title></rect>\n",
		left, plotTop, max(p.getX(endSeconds)-left, 2), plotBottom-plotTop, color, html.EscapeString(label))
	if row := slices.IndexFunc(p.labelRowEnds[:], func(end float64) bool { return end <= left }); row >= 0 {
		p.labelRowEnds[row] = left + characterWidth*float64(len(label)+1)
		p.drawText(left+2, plotTop+12+12*float64(row), fmt.Sprintf(`fill="%s" font-size="10"`, color), label)
	}
}

func (p *plot) drawSeries(series []Second) {
	for lineIndex, line := range plotLines {
		p.drawText(plotLeft+110*float64(lineIndex), 46, fmt.Sprintf(`fill="%s"`, line.color), "— "+line.label)
		fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.2" points="`, line.color)
		for index, second := range series {
			if milliseconds := line.getMilliseconds(second); milliseconds > 0 {
				fmt.Fprintf(p, "%.1f,%.1f ", p.getX(float64(index)+0.5), p.getY(milliseconds))
			}
		}
		p.WriteString("\"/>\n")
	}
}
