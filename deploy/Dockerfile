# From the top of an unpacked release: podman build -f deploy/Dockerfile -t coastpic .
# The program is one static file, so this needs no other image, and no network.

FROM scratch
COPY bin/coastpic /usr/local/bin/
COPY LICENSE /
COPY licences /licences
USER 65532:65532
# Mount the folder that `coastpic init` wrote for this node here. Its data goes there too.
VOLUME /var/lib/coastpic
EXPOSE 8401 8402 8403
ENTRYPOINT ["/usr/local/bin/coastpic"]
CMD ["node", "--config", "/var/lib/coastpic/node.yaml"]
