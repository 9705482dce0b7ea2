# Everything here needs only Go, except `acceptance`, which installs Debian packages.
export CGO_ENABLED := 0

.PHONY: build drivers test sim mutants race lint generate tools

build:
	go build -trimpath -o bin/ ./cmd/...

# The lab's programs for `--system etcd` and `--system echo`. etcd's modules stay out of go.mod.
drivers:
	go build -trimpath -o bin/tenure-lab-echo ./drivers/echo
	go build -C drivers/etcd -trimpath -o $(CURDIR)/bin/tenure-lab-etcd

# One package at a time: several start real servers, and two cores are enough for only one of them.
test:
	go test -p 1 ./...

# More seeds than `test` has time for: about eight minutes on two cores.
SEEDS ?= 20000
sim: build
	bin/tenure-lab sim --runs $(SEEDS)

# Plants real bugs, one at a time, and fails unless the simulator finds each.
mutants:
	go run ./internal/sim/mutants

race:
	CGO_ENABLED=1 go test -race -p 4 ./...

lint: tools
	test -z "$$(gofmt -l .)" || { gofmt -l .; exit 1; }
	go vet ./...
	bin/tools/staticcheck ./...

generate: tools
	bin/tools/buf generate

tools:
	cd tools && GOBIN=$(CURDIR)/bin/tools go install tool
