# Installing

**Outcome.** `make release` builds the archives, and the image is built from an archive alone. The systemd units have been run, and needed no change.
The image has been built and never run. [deploy/README.md](../deploy/README.md) has the details, and the machines to buy.

## The image
The first `Dockerfile` compiled the program in images of Node.js and Go. We can reach no image registry, so it had never been built, and an authority's closed network would fare no better.
It now copies the released program into an empty image of 71 MB, so the image and the archive hold the same bytes. It has no public authorities' certificates, which would only grow stale there.

`podman run` was refused: its runtime may not set resource limits on our machine. It was refused again when asked for the present limits, and for the host's own, and we left it there.

## The units
Our machine does not run systemd, so we booted it in a container:

    systemd-nspawn -D / --volatile=yes --private-network --bind-ro=RELEASE:/release -b

There we followed the README's steps. With no network the node first waited for `network-online.target`, as it should, so we masked that. Each process had no capabilities, a read-only root and a
seccomp filter. After `kill -9` the node was current again in 2 s.

## Licences
We first meant to ship the list that the console's bundler writes. It named one package of the seven that we depend on directly, and not the font, the coastline or the chart's decoders.
So `make/release` asks Go and npm what the program depends on. `pmtiles` ships no text, and only names its licence in `package.json`, which is copied instead.

## A new cluster's warnings
The false "missing or damaged" had gone already. But the first node to start warned that it could not reach the others, and `status` gave each silent site a line.
A first failed dial is no longer a warning, and silent sites share one line.
