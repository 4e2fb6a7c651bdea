// Package upgradetest upgrades the previous release to this build with a full stop, and this build to a synthetic next release.
// It needs the build tag "upgrade".
package upgradetest
