// Package upgradetest upgrades each release to this build, and this build to a synthetic next release.
// It needs the build tag "upgrade".
package upgradetest
