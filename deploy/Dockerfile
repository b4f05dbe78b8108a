# From the top of the repository: docker build -f deploy/Dockerfile -t coastpic .

FROM node:22-bookworm-slim AS console
WORKDIR /source/console
COPY console/package.json console/package-lock.json ./
RUN npm ci
COPY console ./
RUN npm run build

FROM golang:1.26-bookworm AS program
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
COPY --from=console /source/console/built/page console/built/page
RUN CGO_ENABLED=0 go build -trimpath -o /image/usr/local/bin/coastpic ./cmd/coastpic
RUN install -d -m 1777 /image/tmp && install -D -t /image/etc/ssl/certs /etc/ssl/certs/ca-certificates.crt && cp LICENSE /image

FROM scratch
COPY --from=program /image /
USER 65532:65532
# Mount the folder that `coastpic init` wrote for this node here. Its data goes there too.
VOLUME /var/lib/coastpic
EXPOSE 8401 8402 8403
ENTRYPOINT ["/usr/local/bin/coastpic"]
CMD ["node", "--config", "/var/lib/coastpic/node.yaml"]
