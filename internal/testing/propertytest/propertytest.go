// Package propertytest runs property tests with a fixed seed, so that a commit passes or fails on every machine alike.
//
// RAPID_SEED or -rapid.seed selects another seed, and 0 a random one.
package propertytest

import (
	"flag"
	"os"

	"pgregory.net/rapid"
)

// This runs before the command line is parsed, which therefore overrides it.
func init() {
	if _, isSet := os.LookupEnv("RAPID_SEED"); !isSet {
		if err := flag.Set("rapid.seed", "1"); err != nil {
			panic(err)
		}
	}
}

// Check is rapid.Check with that default.
func Check(t rapid.TB, property func(*rapid.T)) {
	t.Helper()
	rapid.Check(t, property) //nolint:forbidigo // The only caller.
}
