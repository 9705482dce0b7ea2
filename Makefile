# Everything here needs only Go, except `acceptance`, which installs Debian packages.
export CGO_ENABLED := 0

.PHONY: build test race lint generate tools

build:
	go build -trimpath -o bin/ ./cmd/...

# One package at a time: several start real servers, and two cores are enough for only one of them.
test:
	go test -p 1 ./...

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
