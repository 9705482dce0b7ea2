version: v2
plugins:
  - local: bin/tools/protoc-gen-go
    out: .
    opt: module=tenure
  - local: bin/tools/protoc-gen-go-grpc
    out: .
    opt: module=tenure
  - local: [go, -C, tools, tool, protoc-gen-go-vtproto]
    out: .
    opt: [module=tenure, features=marshal+unmarshal+size]
