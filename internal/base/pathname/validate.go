package pathname

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxLength is in bytes.
const MaxLength = 255

// Validate checks the length and the characters of an id or a pool name. Its error names fieldName.
func Validate(fieldName, name string) error {
	switch {
	case len(name) == 0 || len(name) > MaxLength:
		return fmt.Errorf("%s=%.80q has %d bytes: expected 1 to %d", fieldName, name, len(name), MaxLength)
	case isPrintableASCII(name):
		return nil
	case !utf8.ValidString(name):
		return fmt.Errorf("%s=%q must be valid UTF-8", fieldName, name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("%s=%q must not contain control characters", fieldName, name)
	}
	return nil
}

func isPrintableASCII(text string) bool {
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
			return false
		}
	}
	return true
}
