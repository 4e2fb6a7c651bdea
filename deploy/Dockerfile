# From the repository root: docker build -f deploy/Dockerfile -t escrowd .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /image/escrowd ./cmd/escrowd && mkdir -p /image/data

FROM scratch
# Without --ca-file, the proxy and the commands trust these, as for a load balancer with a public certificate.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /image/escrowd /escrowd
COPY --from=build --chown=65532:65532 /image/data /var/lib/escrowd
USER 65532:65532
VOLUME /var/lib/escrowd
ENTRYPOINT ["/escrowd"]
