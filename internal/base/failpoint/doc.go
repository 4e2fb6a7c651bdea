// Package failpoint marks the safety rules and the rare paths of the product code, so that tests
// can show that they check each rule and reach each path. Without the build tag failpoints, every
// call compiles to nothing.
//
// Each name must be a string literal that is listed in check/catalog.go. See docs/testing.md.
package failpoint
