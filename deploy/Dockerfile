# From the repository's root: GOOS=linux make build && docker build -f deploy/Dockerfile -t tenure .
# The program is one static file, so the image needs no base, and building it needs no registry.

# With no shell, this is the way to an empty directory that the server owns.
FROM scratch AS empty
WORKDIR /data

FROM scratch
COPY bin/tenure /tenure
COPY --from=empty --chown=65532:65532 /data /data
USER 65532:65532
ENV TENURE_DATA_DIR=/data TENURE_LISTEN=0.0.0.0 TENURE_LOG_FORMAT=json
VOLUME /data
EXPOSE 7400 7401 7402
# Not readiness: spares, newcomers and every server during an election are unready, and must not be restarted for it.
HEALTHCHECK --interval=10s CMD ["/tenure", "health", "--probe=live", "--servers=127.0.0.1"]
ENTRYPOINT ["/tenure"]
CMD ["serve"]
