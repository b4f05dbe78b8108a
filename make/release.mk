.PHONY: release sizing

VERSION ?= $(shell sed -n 's/^var version = "\(.*\)"/\1/p' cmd/coastpic/main.go)

release: $(CONSOLE_PAGE) ## Build archives for amd64 and arm64 in out/release, with checksums and the dependencies' licences
	make/release $(VERSION) out/release

sizing: build ## Measure what a node costs with 10, 50 and 240 sites (seven minutes, and 8 cores)
	@mkdir -p out
	make/sizing small 0,0,15 out/sizing
	make/sizing fifty 2,20,60 out/sizing
	make/sizing coast 10,100,290 out/sizing
