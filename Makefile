# Everything here needs only Go, except `test-all`, `acceptance`, `audit` and `failover`, which install Debian packages.
export CGO_ENABLED := 0
INSTALL := sh -c 'apt-get update && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends "$$@"' install

# Only a hang should use up the time that a package's tests are given, however crowded the machine.
TIMEOUT := -timeout 40m

.PHONY: build drivers test-drivers bench failover test test-all sim hostile squeeze powercut mutants race acceptance lint generate tools audit scenarios known
.PHONY: test-simulated test-timed race-simulated race-timed mutants-simulated mutants-timed

build:
	go build -trimpath -o bin/ ./cmd/...

# The lab's programs for `--system etcd` and `--system echo`. etcd's modules stay out of go.mod.
drivers:
	go build -trimpath -o bin/tenure-lab-echo ./verify/drivers/echo
	go build -C verify/drivers/etcd -trimpath -o $(CURDIR)/bin/tenure-lab-etcd

# Without -short they also put etcd through a run of the lab, which it passes only on a quiet machine.
test-drivers: drivers
	go test -C verify/drivers/etcd -short ./...

# The measurements of docs/evidence/performance.md, as root on 32 cores: hours for all, minutes for ROW=leader.
RUNS ?= 3
bench: build drivers
	go run ./verify/lab/bench --runs $(RUNS) $(ROW)

# From a fault to PostgreSQL's first commit, under examples/postgres and under Patroni: as root, about ten minutes.
FAILOVER_PACKAGES := postgresql-15 patroni python3-etcd etcd-server
failover:
	test "$$(dpkg-query -Wf '$${db:Status-Status}\n' $(FAILOVER_PACKAGES) 2>&1 | sort -u)" = installed || $(INSTALL) $(FAILOVER_PACKAGES)
	go run ./verify/failover $(FLAGS)

# One package at a time: several start real servers, and two cores are enough for only one of them.
# `test` leaves out those that spend ten seconds or more waiting, and leaves vetting to `lint`. It then takes
# about ten minutes on two cores. `go list` compiles on every core, which -p 1 would not.
test:
	go list -export -deps -test ./... >/dev/null
	go test $(TIMEOUT) -p 1 -short -vet=off ./...

# No test of the simulated packages is held to the real clock, so no crowding can fail one. All others count as timed, the longest first.
SIMULATED := ./internal/core/... ./internal/storage/datadir ./verify/models ./verify/sim/...
TIMED = $$(go list ./verify/e2e ./... | grep -vxF "$$(go list $(SIMULATED))")

test-all: test-simulated test-timed

test-simulated:
	go test $(TIMEOUT) $(SIMULATED)

AT_ONCE ?= 1
test-timed:
	command -v python3 || $(INSTALL) python3
	go test $(TIMEOUT) -p $(AT_ONCE) $(TIMED)
	go test -tags portable ./internal/server/sessions

# More seeds than `test` has time for: about three minutes on 32 cores.
SEEDS ?= 20000
sim: build
	bin/tenure-lab sim --runs $(SEEDS)

# A fleet against simulated servers that are short of CPU. A seed takes about 2 s of one core.
# Seed 26 is expected to break one rule, and TestCalmReturnsInTimeAfterAStarvedFollowerHasLed holds it to the others.
SQUEEZES ?= 40
squeeze: build
	bin/tenure-lab squeeze --runs $$(($(SQUEEZES) < 25 ? $(SQUEEZES) : 25))
	test $(SQUEEZES) -le 26 || bin/tenure-lab squeeze --seed 27 --runs $$(($(SQUEEZES) - 26))

# Clusters in which a minority is ill for good: about seven minutes on two cores.
CLUSTERS ?= 10000
hostile: build
	bin/tenure-lab hostile --runs $(CLUSTERS)

# Real servers on disks that lose power. Two seeds to a core run at once, and each takes half a minute.
CUTS ?= 64
powercut:
	go run ./verify/powercut/search -runs $(CUTS)

# Plants real bugs, one to a build, and fails unless the simulator, the power cuts or the tests that it names find each.
mutants:
	go run ./verify/mutants

mutants-simulated mutants-timed: mutants-%:
	go run ./verify/mutants -only $*

# An independent check of every promise, in two and a half minutes. It needs user namespaces, and root
# if ip or nft is missing.
SEED ?= 1
audit: build
	command -v ip && command -v nft || $(INSTALL) iproute2 nftables
	go run ./verify/audit -seed $(SEED)

# Each workload of reshaping/ and fleet/, by the command in its opening comment: a quarter of an hour, as
# root on 32 cores. It runs them all, and then fails if any did not pass.
SCENARIOS ?= workloads/reshaping/*.yaml workloads/fleet/*.yaml
scenarios: build
	@failed=; for w in $(SCENARIOS); do \
		$$(sed -n 's/^#   //p' $$w | grep . || echo false) || failed="$$failed $$w"; \
	done; test -z "$$failed" || { echo "did not pass:$$failed"; exit 1; }

# The expected failures that are too slow for CI, with what each shows. The full-size one runs only as root on 32 cores.
known: build
	TENURE_KNOWN=all go test -p 1 -parallel 1 -count 1 -timeout 30m -v -run 'FullSizeWorkloads|LargeReadsAreAllAnswered|OnACrowdedMachine' ./client ./verify/e2e

race: race-simulated race-timed

race-simulated:
	CGO_ENABLED=1 go test $(TIMEOUT) -race -p 4 $(SIMULATED)

race-timed:
	CGO_ENABLED=1 go test $(TIMEOUT) -race -p 4 $(TIMED)

# Other people's software against ours, as root. postgres_test.go cuts a node off with nftables.
PACKAGES := chromium curl dnsmasq-base fonts-inter jq nftables postgresql-15 procps prometheus \
	python3-grpcio python3-protobuf protobuf-compiler protobuf-compiler-grpc libprotobuf-dev systemd

acceptance: tools
	test "$$(dpkg-query -Wf '$${db:Status-Status}\n' $(PACKAGES) 2>&1 | sort -u)" = installed || $(INSTALL) $(PACKAGES)
	go test $(TIMEOUT) -tags acceptance -count 1 -run Acceptance -v ./verify/e2e

lint: tools
	test -z "$$(gofmt -l .)" || { gofmt -l .; exit 1; }
	go vet -tags acceptance ./...
	bin/tools/staticcheck -tags acceptance ./...

generate: tools
	bin/tools/buf generate

tools:
	cd tools && GOBIN=$(CURDIR)/bin/tools go install tool
