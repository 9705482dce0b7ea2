# Everything here needs only Go, except `test-all`, `acceptance`, `audit`, `deployed`, `compat` and `failover`, which install Debian packages.
export CGO_ENABLED := 0
INSTALL := flock /var/lock/tenure-install sh -c 'apt-get update && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends "$$@"' install

.PHONY: build compat compat-short next drivers test-drivers bench failover postgres-soak postgres-many test test-all sim hostile squeeze powercut mutants race acceptance lint generate tools audit scenarios deployed

build:
	go build -trimpath -o bin/ ./cmd/...

# bin/tenure-next: a build of a later version, with other formats, for tests of upgrades.
next:
	go run ./verify/next/build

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

# From a fault to PostgreSQL's first commit, through HAProxy, under tenure-postgres and under Patroni: as root, about ten minutes.
FAILOVER_PACKAGES := postgresql-15 haproxy iproute2 nftables patroni python3-etcd python3-idna etcd-server
failover:
	test "$$(dpkg-query -Wf '$${db:Status-Status}\n' $(FAILOVER_PACKAGES) 2>&1 | sort -u)" = installed || $(INSTALL) $(FAILOVER_PACKAGES)
	go run ./verify/failover $(FLAGS)

# An hour of pgbench under faults and administration, or twenty databases on one Tenure. As root.
postgres-soak:
	$(MAKE) failover FLAGS="soak $(FLAGS)"
postgres-many:
	$(MAKE) failover FLAGS="many $(FLAGS)"

# Other projects' tests of etcd, against Tenure, and the same random requests to both: as root on Debian 12, in a quarter
# of an hour. `compat-short` leaves out Patroni's ten minutes.
COMPAT_PACKAGES := etcd-client etcd-server iproute2 openssl patroni postgresql-15 python3-behave python3-coverage python3-etcd python3-psycopg2
compat-short:
	test "$$(dpkg-query -Wf '$${db:Status-Status}\n' $(COMPAT_PACKAGES) 2>&1 | sort -u)" = installed || $(INSTALL) $(COMPAT_PACKAGES)
	go test -C verify/drivers/etcd -count 1 ./differential
	verify/compat/run.sh etcdctl import concurrency vitess
compat: compat-short
	verify/compat/run.sh patroni

# One package at a time: several start real servers, and two cores are enough for only one of them.
# `test` leaves out those that spend ten seconds or more waiting, and leaves vetting to `lint`. It then takes
# about five minutes from a cold cache. `go list` compiles on every core, which -p 1 would not.
test:
	go list -export -deps -test ./... >/dev/null
	go test -p 1 -short -vet=off ./...

test-all:
	command -v python3 || $(INSTALL) python3
	go test -p 1 ./...
	go test -tags portable ./internal/server/sessions

# More seeds than `test` has time for: about eight minutes on two cores.
SEEDS ?= 20000
sim: build
	bin/tenure-lab sim --runs $(SEEDS)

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

# Plants real bugs, one to a build, and fails unless the simulator, the power cuts or the tests that it names find each.
mutants:
	go run ./verify/mutants

# An independent check of every promise, in two and a half minutes. It needs user namespaces, and root
# if ip or nft is missing.
SEED ?= 1
audit: build next
	command -v ip && command -v nft || $(INSTALL) iproute2 nftables
	go run ./verify/audit -seed $(SEED)

# Each workload of reshaping/ and fleet/, by the command in its opening comment: a quarter of an hour, as
# root on 32 cores. It runs them all, and then fails if any did not pass.
SCENARIOS ?= workloads/reshaping/*.yaml workloads/fleet/*.yaml
scenarios: build next
	@failed=; for w in $(SCENARIOS); do \
		$$(sed -n 's/^#   //p' $$w | grep . || echo false) || failed="$$failed $$w"; \
	done; test -z "$$failed" || { echo "did not pass:$$failed"; exit 1; }

race:
	CGO_ENABLED=1 go test -race -p 4 ./...

# Other people's software against ours, as root. postgres_test.go cuts a node off with nftables.
PACKAGES := chromium curl dnsmasq-base fonts-inter haproxy jq nftables postgresql-15 procps prometheus \
	python3-grpcio python3-protobuf protobuf-compiler protobuf-compiler-grpc libprotobuf-dev systemd

acceptance: tools
	test "$$(dpkg-query -Wf '$${db:Status-Status}\n' $(PACKAGES) 2>&1 | sort -u)" = installed || $(INSTALL) $(PACKAGES)
	go test -tags acceptance -count 1 -timeout 15m -run Acceptance -v ./verify/e2e

# The image and the systemd unit, in an emulated machine: as root on Debian, and about ten minutes the first time.
DEPLOYED_PACKAGES := debootstrap e2fsprogs qemu-system-x86
deployed:
	test "$$(dpkg-query -Wf '$${db:Status-Status}\n' $(DEPLOYED_PACKAGES) 2>&1 | sort -u)" = installed || $(INSTALL) $(DEPLOYED_PACKAGES)
	GOOS=linux GOARCH=amd64 $(MAKE) build
	verify/deployed/run.sh

lint: tools
	test -z "$$(gofmt -l .)" || { gofmt -l .; exit 1; }
	go vet -tags acceptance ./...
	bin/tools/staticcheck -tags acceptance ./...

generate: tools
	bin/tools/buf generate

tools:
	cd tools && GOBIN=$(CURDIR)/bin/tools go install tool
