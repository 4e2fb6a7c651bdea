GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := $(CURDIR)/bin/golangci-lint-$(GOLANGCI_LINT_VERSION)
GO_MODULES := $(patsubst %/go.mod,%,$(shell find . -name go.mod -not -path './build/*' -not -path './node_modules/*'))
LONG_TEST := ESCROWD_LONG_TESTS=1 go test -count 1 -timeout 2h
SIMULATED_PACKAGES := ./internal/testing/sim ./internal/replication/...

.PHONY: build test test-long test-simulated test-simulated-samples test-streams test-real-time promise-check test-failpoints test-race test-browser test-alerts test-balancers test-runbook test-upgrade model lint lint-js generate

build:
	go build -o bin/escrowd ./cmd/escrowd

test:
	go test ./...

# Runs every test, with the sweeps and slow tests that `go test ./...` samples or skips.
test-long: test-simulated test-real-time

# These use every core, which would delay the timers of the other packages' tests.
test-simulated:
	$(LONG_TEST) $(SIMULATED_PACKAGES)

# These have the samples of `make test`, which must pass with fewer seeds too.
test-simulated-samples:
	go test -timeout 2h $(SIMULATED_PACKAGES)

# Runs the simulator's samples on the stream protocol, which is not yet the default.
test-streams:
	go vet -tags streams ./...
	go test -tags streams -timeout 2h -skip "^($$(grep '^Test' internal/testing/sim/testdata/streams_excluded.txt | paste -sd '|'))$$" ./internal/testing/sim

test-real-time:
	$(LONG_TEST) $$(go list ./... | grep -vxF "$$(go list $(SIMULATED_PACKAGES))")

# Checks that each failpoint fails its test, and that each rare path is reached.
test-failpoints:
	go run ./tests/failpointcheck

# Checks the guarantees from outside, on real processes. ARGS=--all runs every scenario.
promise-check: build
	go run ./tests/promisecheck run $(ARGS)

# The packages that have goroutines.
test-race:
	$(LONG_TEST) -race ./client/... $(addprefix ./internal/,server/... storage/disk testing/fakeclock cluster/credentials tools/devcluster tools/loadgen)

# Needs Node.js, and chromium on PATH or in $CHROMIUM.
test-browser: build node_modules
	npm test

# Needs promtool.
test-alerts:
	promtool check rules deploy/alerts.yml
	promtool test rules deploy/alerts_test.yml

# Needs nginx with its stream module, and haproxy.
test-balancers: build
	go test -tags balancers -count 1 ./tests/balancertest

# Runs the procedures of docs/runbook.md and docs/deployment.md. Needs Linux, curl and rsync. The tests mostly wait.
test-runbook: build
	go test -tags runbook -count 1 -parallel 9 ./tests/runbooktest

# Upgrades the previous release with a full stop, and this build to a synthetic next release without one. Needs Linux.
test-upgrade:
	go test -tags upgrade -count 1 -timeout 30m ./tests/upgradetest

# Needs spin and a C compiler.
model:
	spec/check.sh

lint: $(GOLANGCI_LINT)
	set -e; for module in $(GO_MODULES); do (cd $$module && go vet ./... && $(GOLANGCI_LINT) run ./...); done
	shellcheck .ci/run $$(git ls-files '*.sh')

# Checks the types and the style of the dashboard, its test and the Node.js example, and compiles the types of api/openapi.yaml.
lint-js: node_modules
	npm run lint

node_modules: package.json package-lock.json
	npm ci --ignore-scripts --no-audit --no-fund
	touch $@

generate:
	go generate ./...

$(GOLANGCI_LINT):
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	mv bin/golangci-lint $@
