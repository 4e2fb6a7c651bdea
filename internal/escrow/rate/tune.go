package rate

import (
	"os"
	"strconv"
)

// Tune returns the environment variable PLACEMENT_name, which selects an alternative of journal/placement.md.
func Tune(name string, defaultValue float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("PLACEMENT_"+name), 64); err == nil {
		return value
	}
	return defaultValue
}
