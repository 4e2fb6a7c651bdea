// Command escape has a failpoint that adds a heap allocation to its release build.
package main

import "github.com/escrowd/escrowd/internal/base/failpoint"

var retained *int

func main() {
	value := 1
	if failpoint.IsEnabled("retains_pointer") {
		retained = &value
	}
	println(value, retained)
}
