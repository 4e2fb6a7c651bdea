// Package balancertest runs the load balancer configurations of the deploy directory in front of real nodes.
// Its tests need nginx and haproxy, so they have the build tag "balancers": run make test-balancers.
package balancertest
