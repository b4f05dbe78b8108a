.PHONY: install release sizing

PREFIX ?= /usr/local

install: $(CONSOLE_PAGE) build ## Install the program, with its console, as PREFIX/bin/coastpic
	install -D bin/coastpic "$(DESTDIR)$(PREFIX)/bin/coastpic"

release: $(CONSOLE_PAGE) ## Build archives for amd64 and arm64 in out/release, with checksums and the dependencies' licences
	make/release out/release

sizing: build ## Measure what a node costs with 10, 50 and 240 sites (seven minutes, and 8 cores)
	@mkdir -p out
	make/sizing small 0,0,15 out/sizing
	make/sizing fifty 2,20,60 out/sizing
	make/sizing coast 10,100,290 out/sizing
