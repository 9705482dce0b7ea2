# From the repository's root: docker build -f deploy/Dockerfile -t tenure .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make install PREFIX=/image && mkdir /image/data

FROM scratch
COPY --from=build /image/bin/tenure /tenure
# For --discovery https://...
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /image/data /data
USER 65532:65532
ENV TENURE_DATA_DIR=/data TENURE_LISTEN=0.0.0.0:7400 TENURE_LOG_FORMAT=json
VOLUME /data
EXPOSE 7400 7401 7402
ENTRYPOINT ["/tenure"]
CMD ["serve"]
