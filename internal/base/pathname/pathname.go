// Package pathname has the rules for an id or a pool name in a URL path.
package pathname

import "strings"

// Placeholder replaces an id or a pool name in a URL path when the query holds the name.
const Placeholder = "-"

// IsSafe reports whether normalising a URL path cannot turn an id or a pool name into another one.
// Proxies decode "%2F", some treat a backslash as a slash, and then they remove dot segments and merge
// slashes, so "u/../a", "/a" and "a/" all become "a". A name that keeps an inner slash is safe: it no
// longer fits one path segment.
func IsSafe(name string) bool {
	if name != "" && !isSeparator(name[0]) && !isSeparator(name[len(name)-1]) && strings.IndexByte(name, '.') < 0 {
		return true
	}
	name = strings.ReplaceAll(name, `\`, "/")
	for segment := range strings.SplitSeq(name, "/") {
		if segment == "." || segment == ".." {
			return false
		}
	}
	return !strings.HasPrefix(name, "/") && !strings.HasSuffix(name, "/")
}

func isSeparator(character byte) bool { return character == '/' || character == '\\' }
