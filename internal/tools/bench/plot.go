package bench

import (
	"fmt"
	"html"
	"io"
	"math"
	"strings"
)

// The plot area, in pixels, and its range of waits, in powers of ten milliseconds.
const (
	plotLeft, plotTop, plotWidth, plotHeight = 80, 60, 790, 300
	lowestExponent, highestExponent          = -1, 4
)

var plotLines = []struct {
	label, color string
	getWaits     func(*SecondReport) Waits
}{
	{"ordinary shows", "#0072b2", func(second *SecondReport) Waits { return second.Ordinary }},
	{"hot shows", "#d55e00", func(second *SecondReport) Waits { return second.Hot }},
	{"refusals", "#009e73", func(second *SecondReport) Waits { return second.Refusals }},
}

// WritePlot draws the p50 and p99 wait of each second as SVG. Faults are shaded.
func (report *Report) WritePlot(output io.Writer) error {
	secondCount := max(len(report.Seconds), 1)
	getX := func(second float64) float64 { return plotLeft + plotWidth*min(second/float64(secondCount), 1) }
	getY := func(wait Milliseconds) float64 {
		exponent := min(max(math.Log10(float64(wait)), lowestExponent), highestExponent)
		return plotTop + plotHeight*(highestExponent-exponent)/(highestExponent-lowestExponent)
	}
	var svg strings.Builder
	addElement := func(format string, arguments ...any) { fmt.Fprintf(&svg, format+"\n", arguments...) }
	addElement(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 410" font-family="sans-serif" font-size="13">`)
	addElement(`<rect width="900" height="410" fill="white"/>`)
	addElement(`<text x="%d" y="22" font-size="16">%s: wait by second of arrival (p99 solid, p50 dashed)</text>`, plotLeft, html.EscapeString(report.Workload))
	for _, fault := range report.Faults {
		left, right := getX(float64(fault.Start)), getX(float64(fault.Start+fault.Duration))
		addElement(`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill-opacity="0.07"><title>%s</title></rect>`,
			left, plotTop, right-left, plotHeight, html.EscapeString(fault.Description))
	}
	for exponent := lowestExponent; exponent <= highestExponent; exponent++ {
		wait := math.Pow10(exponent)
		y := getY(Milliseconds(wait))
		addElement(`<path d="M%d %.1fh%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%g ms</text>`, plotLeft, y, plotWidth, plotLeft-6, y+4, wait)
	}
	for second := 0; second <= secondCount; second += 5 * (secondCount/60 + 1) {
		addElement(`<text x="%.1f" y="%d" text-anchor="middle">%d s</text>`, getX(float64(second)), plotTop+plotHeight+22, second)
	}
	for lineIndex, line := range plotLines {
		var p50Path, p99Path strings.Builder
		for index, isConnected := 0, false; index < len(report.Seconds); index++ {
			waits, x, command := line.getWaits(&report.Seconds[index]), getX(float64(index)+0.5), "M"
			if isConnected {
				command = "L"
			}
			// The empty segment "h0" makes an isolated second visible as a dot.
			if isConnected = waits.Count > 0; isConnected {
				fmt.Fprintf(&p50Path, "%s%.1f %.1fh0", command, x, getY(waits.P50))
				fmt.Fprintf(&p99Path, "%s%.1f %.1fh0", command, x, getY(waits.P99))
			}
		}
		addElement(`<g fill="none" stroke="%s" stroke-linecap="round"><path stroke-width="2.5" d="%s"/><path stroke-dasharray="4 4" d="%s"/></g>`,
			line.color, p99Path.String(), p50Path.String())
		addElement(`<text x="%d" y="46" fill="%s">■ %s</text>`, plotLeft+140*lineIndex, line.color, line.label)
	}
	addElement(`</svg>`)
	_, err := io.WriteString(output, svg.String())
	return err
}
