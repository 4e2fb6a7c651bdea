// Package runbooktest runs the shell blocks of docs/runbook.md and docs/deployment.md as written: on real processes
// with TLS, under load through a proxy, and with a rolling restart after each procedure. Run it with make test-runbook.
//
// A host is a directory and a loopback address. testdata/hosts.sh replaces the commands that would leave the machine.
package runbooktest
