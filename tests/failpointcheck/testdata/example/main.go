// Command example is the subject of the runner's tests.
package main

import (
	"errors"

	"github.com/escrowd/escrowd/internal/base/failpoint"
)

// manual puts a failpoint's name into every build, as the embedded manual of escrowd does.
const manual = "The failpoint returns_wrong_value changes the value."

func main() { println(manual, getValue()) }

func getValue() int {
	failpoint.Count("reached_path")
	if failpoint.IsEnabled("panics_in_get_value") {
		failpoint.Count("unreached_path")
		panic(errors.ErrUnsupported)
	}
	if failpoint.IsEnabled("returns_wrong_value") {
		return 2
	}
	return 1
}
