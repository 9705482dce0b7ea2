# `build` and `test` need only Go. A target that calls `need` installs Debian packages if they are missing, which takes root.
export CGO_ENABLED := 0
need = test "$$(dpkg-query -Wf '$${db:Status-Status}\n' $(1) 2>&1 | sort -u)" = installed || \
	{ apt-get update && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends $(1); }

CORES := $(shell nproc 2>/dev/null || echo 2)

# Only a hang should use up the time that a package's tests are given, however crowded the machine. Vetting is left to `lint`.
GO_TEST := go test -timeout 40m -vet=off

.PHONY: next build drivers test-drivers bench failover compat compat-short test test-all sim replicated outages hostile squeeze powercut mutants race acceptance lint generate tools audit scenarios known
.PHONY: test-simulated test-timed race-simulated race-timed mutants-simulated mutants-timed packages compiled lint-python release-check

.PHONY: install uninstall dist rename

VERSION ?= $(shell tools/version.sh)
GO_BUILD = go build -trimpath -ldflags "-X $$(go list -m)/internal/cli.packaged=$(VERSION)"

# The lab needs Linux.
build:
	$(GO_BUILD) -o bin/ $(if $(filter linux,$(shell GOOS=$(GOOS) go env GOOS)),./cmd/...,./cmd/tenure)

# The program, its completions and, for Linux, its units. Nothing is enabled or started. DESTDIR is for packagers.
PREFIX ?= /usr/local
install:
	$(GO_BUILD) -o out/install/tenure ./cmd/tenure
	tools/install.sh install "$(DESTDIR)" "$(PREFIX)" out/install/tenure

uninstall:
	tools/install.sh uninstall "$(DESTDIR)" "$(PREFIX)"

# Archives, Debian packages and the Python wheel, in dist/. It needs dpkg-deb, and pip, setuptools and wheel for PYTHON.
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
PYTHON ?= /usr/bin/python3
dist:
	PYTHON="$(PYTHON)" tools/dist.sh "$(VERSION)" $(PLATFORMS)

# Gives the module the path at which it will be published, as in MODULE=github.com/you/tenure.
rename:
	tools/rename.sh "$(MODULE)"

# The lab's programs for `--system etcd` and `--system echo`. etcd's modules stay out of go.mod.
drivers:
	go build -trimpath -o bin/tenure-lab-echo ./verify/drivers/echo
	go build -C verify/drivers/etcd -trimpath -o $(CURDIR)/bin/tenure-lab-etcd
	go build -C verify/drivers/etcd -trimpath -o $(CURDIR)/bin/etcd-load ./load

# Without -short they also put etcd through a run of the lab, which it passes only on a quiet machine.
test-drivers: drivers
	go test -C verify/drivers/etcd -short ./...

# The measurements of docs/evidence/performance.md, as root on 32 cores: hours for all, minutes for ROW=leader.
RUNS ?= 3
bench: build drivers
	go run ./verify/lab/bench --runs $(RUNS) $(ROW)

# One story of Patroni on Tenure, such as FLAGS=patroni-swap: as root, for some minutes. `database-compare` times Patroni beside the driver.
FAILOVER_PACKAGES := postgresql-15 iproute2 nftables patroni python3-etcd python3-idna etcd-server
failover:
	$(call need,$(FAILOVER_PACKAGES))
	go run ./verify/failover $(FLAGS)

# A driver of `tenure hold` on real databases, as root: beside the database's usual manager, under 200 random faults, at rest, and in a crowd.
# Each takes up to half an hour. DATABASE is a name in verify/databases/main.go.
DATABASE ?= redis
DATABASE_PACKAGES := haproxy iproute2 mariadb-server nftables redis-server postgresql-15 patroni python3-etcd python3-idna etcd-server etcd-client
.PHONY: database-compare database-faults database-rest database-crowd database-stories
database-compare: build
	$(call need,$(DATABASE_PACKAGES))
	go run ./verify/databases compare $(DATABASE) $(FLAGS)
database-faults: build
	$(call need,$(DATABASE_PACKAGES))
	go run ./verify/databases faults $(DATABASE) --shards 2 --control --only kill-confirming-pair --count 5
	go run ./verify/databases faults $(DATABASE) --shards 2 $(FLAGS)
database-rest: build
	$(call need,$(DATABASE_PACKAGES))
	go run ./verify/databases rest $(DATABASE) --shards 300 $(FLAGS)
database-crowd: build
	$(call need,$(DATABASE_PACKAGES))
	go run ./verify/databases crowd $(DATABASE) --shards 300 $(FLAGS)

# Every driver and a set of hooks, through the same stories. FLAGS='--only redis/empty' picks some, and --list names them.
database-stories: build
	$(call need,haproxy iproute2 mariadb-server nftables redis-server postgresql-15)
	go run ./verify/databases stories $(FLAGS)

# Other projects' tests of etcd, against Tenure, and the same random requests to both: as root on Debian 12, in up to
# an hour. `compat-short` leaves out Patroni, and takes five minutes.
COMPAT_PACKAGES := etcd-client etcd-server iproute2 openssl patroni postgresql-15 python3-behave python3-coverage python3-etcd python3-psycopg2
compat-short:
	$(call need,$(COMPAT_PACKAGES))
	go test -C verify/drivers/etcd -count 1 ./differential
	verify/compat/run.sh etcdctl import concurrency vitess
compat: compat-short
	verify/compat/run.sh patroni
	for story in patroni-swap patroni-sick 'patroni-sick --last cut-off' patroni-move patroni-restore; do $(MAKE) failover FLAGS="$$story" || exit; done

# Every package's tests. The slow ones (verify/slow.txt) are left out, unless LONG=yes. The two halves take turns, and `go list` compiles first,
# so that nothing competes with a test that is held to the real clock.
HALVES ?= simulated timed
test:
	go list -export -deps -test ./... >/dev/null
	$(MAKE) --no-print-directory -k -j 1 $(HALVES:%=test-%)

test-all:
	$(MAKE) --no-print-directory test LONG=yes

# No test of the simulated packages is held to the real clock, so no crowding can fail one. All others count as timed, the longest first.
SIMULATED := ./internal/core/... ./internal/storage/datadir ./verify/models/... ./verify/mutants ./verify/sim/...
TIMED = $$(go list ./verify/e2e ./verify/lab ./client ./... | grep -vxF "$$(go list $(SIMULATED))")
SHORT = $(if $(filter yes,$(LONG)),,-short -skip "^($$(grep ^Test verify/slow.txt | paste -sd '|' -))$$")

# Simulated worlds make much garbage and keep little, so the collector would run all the time.
test-simulated:
	GOGC=400 $(GO_TEST) $(SHORT) $(SIMULATED)

# Several timed packages start real servers, and two cores are enough for only one of them.
AT_ONCE ?= $$((1 + $(CORES) / 4))
test-timed:
	$(GO_TEST) $(SHORT) -p $(AT_ONCE) $(TIMED)
	$(GO_TEST) -tags portable ./internal/server/sessions

race: race-simulated race-timed

# Only one simulated package has goroutines: the core has none, as verify/lint checks, and a simulated world runs in one.
# The three tests that are skipped repeat the others' calls for thousands of kinds of damage.
race-simulated:
	CGO_ENABLED=1 $(GO_TEST) -race -skip 'DamageIsHarmless|DamageToAnAsidesLog|WhateverItsHistory' ./internal/storage/datadir

race-timed:
	CGO_ENABLED=1 $(GO_TEST) -race $(RACE_FLAGS) -p $(AT_ONCE) $(TIMED)

# More seeds than `test` has time for: about six minutes on 32 cores.
SEEDS ?= 20000
sim: build
	bin/tenure-lab sim --runs $(SEEDS)

# Replicas with real logs, under a quorum, under a max_lag, with epochs and with bare numbers. 25,000 failovers of each take about half an hour of one core in all.
replicated:
	GOGC=400 go test ./verify/sim/replicated -timeout 0 -v -failovers $(or $(FAILOVERS),25000)

# Nodes with the failsafe, through outages, partitions, restarts and lost histories. A seed takes about half a second of one core.
outages:
	GOGC=400 go test ./verify/sim/outages -timeout 0 -v -run KeepsOneHolder -runs $(or $(OUTAGES),5000)

# A fleet against simulated servers that are short of CPU. A seed takes about 2 s of one core.
SQUEEZES ?= 40
squeeze: build
	bin/tenure-lab squeeze --runs $(SQUEEZES)

# Clusters in which a minority is ill for good: about seven minutes on two cores.
CLUSTERS ?= 10000
hostile: build
	bin/tenure-lab hostile --runs $(CLUSTERS)

# Real servers on disks that lose power. Two seeds to a core run at once, and each takes half a minute.
CUTS ?= 64
powercut:
	go run ./verify/powercut/search -runs $(CUTS)

# Plants real bugs, one to a build, and fails unless the simulator or the tests that it names find each.
mutants:
	go run ./verify/mutants

mutants-simulated mutants-timed: mutants-%:
	go run ./verify/mutants -only $*

# What a release must pass beside .ci/run, as root on 32 cores. STAGES="mutants_timed main_job" runs only those of .ci/release.
release-check:
	.ci/release $(STAGES)

# An independent check of every promise, in two and a half minutes. It needs user namespaces, and root
# if ip or nft is missing.
SEED ?= 1
AUDIT_PACKAGES := iproute2 nftables
audit: build
	command -v ip && command -v nft || $(call need,$(AUDIT_PACKAGES))
	go run ./verify/audit -seed $(SEED)

# Each workload of reshaping/ and fleet/, by the command in its opening comment: a quarter of an hour, as
# root on 32 cores. It runs them all, and then fails if any did not pass. all-restart.yaml is left out, since it needs an old build.
SCENARIOS ?= workloads/reshaping/*.yaml $(filter-out %/all-restart.yaml,$(wildcard workloads/fleet/*.yaml))
scenarios: build next
	@failed=; for w in $(SCENARIOS); do \
		$$(sed -n 's/^#   //p' $$w | grep . || echo false) || failed="$$failed $$w"; \
	done; test -z "$$failed" || { echo "did not pass:$$failed"; exit 1; }

# The expected failures that are too slow for CI, with what each shows. The full-size one runs only as root on 32 cores.
known: build
	TENURE_KNOWN=all go test -tags acceptance -p 1 -parallel 1 -count 1 -timeout 30m -v -run 'FullSizeWorkloads|LargeFleetRestartsInTime|LeadersRegionFreezes|QuickWithManyCandidates|StartsOnNarrowLinks|TooNarrowForAFailover|LargeReadsAreAllAnswered|OnACrowdedMachine|DeletesMakeRoom|SettleOnTwoCores' ./client ./verify/e2e ./verify/databases

# Other people's software against ours, as root.
ACCEPTANCE_PACKAGES := chromium curl dnsmasq-base fonts-inter jq nftables postgresql-15 procps prometheus \
	python3-grpcio python3-protobuf protobuf-compiler protobuf-compiler-grpc libprotobuf-dev systemd \
	haproxy iproute2 mariadb-server redis-server

acceptance: tools
	$(call need,$(ACCEPTANCE_PACKAGES))
	$(GO_TEST) -tags acceptance -count 1 -run Acceptance -v -p 1 ./verify/e2e ./internal/database/postgres

# All that .ci/run needs.
packages:
	$(call need,$(ACCEPTANCE_PACKAGES) $(AUDIT_PACKAGES) $(PYTHON_PACKAGES) btrfs-progs xfsprogs gcc libc6-dev $(MORE_PACKAGES))

# Every Python file must be annotated throughout.
PYTHON_PACKAGES := mypy protobuf-compiler protobuf-compiler-grpc libprotobuf-dev
lint-python:
	$(call need,$(PYTHON_PACKAGES))
	mkdir -p out/python
	protoc -I api -I examples/python --plugin=protoc-gen-grpc=/usr/bin/grpc_python_plugin --pyi_out=out/python --grpc_out=out/python \
		api/tenure/v1/*.proto examples/python/status.proto
	/usr/bin/mypy --config-file verify/lint/mypy.ini $$(git ls-files -co --exclude-standard '*.py')

lint: tools lint-python
	test -z "$$(gofmt -l .)" || { gofmt -l .; exit 1; }
	go vet -tags acceptance ./...
	bin/tools/staticcheck -tags acceptance ./...

# A build of the next version, for tests of upgrades.
next: tools
	verify/next/build bin/tenure-next

generate: tools
	bin/tools/buf generate

tools:
	cd tools && GOBIN=$(CURDIR)/bin/tools go install tool

# Fills Go's cache with what the tests are linked from.
compiled:
	go list -export -deps -test ./... >/dev/null
	go list -export -deps -test -tags acceptance ./verify/e2e ./internal/database/postgres >/dev/null
	CGO_ENABLED=1 go list -export -deps -test -race $(TIMED) >/dev/null
