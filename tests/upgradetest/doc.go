// Package upgradetest upgrades the previous release to this build with a full stop, and this build to a synthetic next release.
// It needs the build tag "upgrade". Its tests run one at a time, since a build would delay the timers of a cluster.
package upgradetest
