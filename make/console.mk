.PHONY: lint-console format-console browser test-console bench-console screenshots

CONSOLE_PACKAGES := console/node_modules/.package-lock.json
CONSOLE_PAGE := console/built/page/index.html
# The tests drive the machine's own browser: this one, or else chromium or Chrome on the PATH.
export CHROMIUM ?= $(shell command -v chromium || command -v chromium-browser || command -v google-chrome)

ifneq ($(shell command -v npm),)
build: $(CONSOLE_PAGE)
else
$(warning npm is missing, so the program will have no console: install Node.js 20.19 or later)
endif
test: test-console
lint: lint-console
format: format-console

$(CONSOLE_PACKAGES): console/package-lock.json
	cd console && npm ci

$(CONSOLE_PAGE): $(CONSOLE_PACKAGES) $(shell find console/src console/public console/index.html console/vite.config.ts)
	cd console && npm run --silent build -- --logLevel warn

lint-console: $(CONSOLE_PACKAGES)
	cd console && npm run --silent lint

format-console: $(CONSOLE_PACKAGES)
	cd console && npm run --silent format

browser:
	@[ -n "$(CHROMIUM)" ] || make/install-missing chromium:chromium

test-console: build browser ## Test the console in a browser, against three nodes (FULL=1 for all its tests)
	cd console && npm test $(if $(FULL),,-- calls.spec console.spec picture.spec)

bench-console: build browser ## Time the console on the whole coast, for MINUTES=10
	cd console && npm run --silent benchmark

screenshots: build browser ## Photograph the console, into console/test-results
	cd console && npm run --silent screenshots
