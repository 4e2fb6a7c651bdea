// Package buildinfo identifies the running build.
package buildinfo

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// releaseVersion is set by deploy/release.sh through the linker.
var releaseVersion string

// GetVersion returns the release's version, or else the module's, which names the commit.
var GetVersion = sync.OnceValue(func() string {
	moduleVersion := ""
	if info, found := debug.ReadBuildInfo(); found {
		moduleVersion = info.Main.Version
	}
	return cmp.Or(releaseVersion, moduleVersion, "(devel)")
})
