.PHONY: release

VERSION ?= $(shell git describe --tags --always --dirty)

release: $(CONSOLE_PAGE) ## Build archives for amd64 and arm64 in out/release, with checksums and the dependencies' licences
	make/release $(VERSION) out/release
