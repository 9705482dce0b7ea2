#!/usr/bin/env bash
# rename.sh PATH gives the Go module another path, for `make rename`. It may be run again, with any path.
set -euo pipefail
OLD=$(go list -m) NEW=${1%/}
export OLD NEW
[[ $NEW =~ ^[a-z0-9-]+(\.[a-z0-9-]+)+(/[A-Za-z0-9_~-]+(\.[A-Za-z0-9_~-]+)*)*$ ]] ||
	{ echo "\"$1\" is not a path from which Go can fetch a module; give one with a host and no scheme, as in: make rename MODULE=github.com/you/tenure" >&2; exit 2; }

# The generators are built first, so that without a network nothing is left half done.
(cd tools && GOBIN=$PWD/../bin/tools go install $(go list tool | grep -E '/(buf|protoc-gen-.*)$'))

# A path counts only if it goes on into one of the module's folders: /etc/tenure/env and tenure/v1/lease.proto do not.
find . \( -name .git -o -path ./journal -o -path ./bin -o -path ./out -o -path ./dist -o -path ./lab-runs \) -prune -o -type f ! -name '*.pb.go' \
	-exec grep -IqF "$OLD/" {} \; -print0 |
	xargs -0 perl -pi -e 's{(?<![\w./-])\Q$ENV{OLD}\E/(?=(?:api|client|cmd|examples|internal|tools|verify)\b|")}{$ENV{NEW}/}g'
perl -pi -e 's{(module=|-replace )\Q$ENV{OLD}\E(?![\w./-])}{$1$ENV{NEW}}' buf.gen.yaml docs/use/writing-a-node.md
find . -name go.mod -exec perl -pi -e 's{^(module |replace |require |\t)\Q$ENV{OLD}\E(?=\s)}{$1$ENV{NEW}}' {} \; -exec go mod edit -fmt {} \;

bin/tools/buf generate # The path is in the descriptors too, after its length.
gofmt -w api client cmd examples internal verify
go build ./client ./internal/cli
echo "The module is now $NEW. Commit, tag and push it, and then: go install $NEW/cmd/tenure@latest"
