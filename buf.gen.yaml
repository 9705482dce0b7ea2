version: v2
plugins:
  - local: bin/tools/protoc-gen-go
    out: .
    opt: module=tenure
  - local: bin/tools/protoc-gen-go-grpc
    out: .
    opt: module=tenure
