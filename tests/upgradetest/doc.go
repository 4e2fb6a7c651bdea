// Package upgradetest runs a rolling upgrade from this build to a synthetic next release. It needs the build tag "upgrade".
package upgradetest
