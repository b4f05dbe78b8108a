.PHONY: lint-python python-venv test-known

RUFF := .tools/ruff-0.17.5
SCRIPTS_PYTHON := .tools/open

lint: lint-python

lint-python: $(RUFF)/ready
	$(RUFF)/bin/ruff check --quiet --no-cache checks

test-known: build browser $(VERSITYGW) $(SCRIPTS_PYTHON)/ready ## Run the tests of open bugs, or of BUGS="K-12 E-9", and say which show
	@make/install-missing ip:iproute2 nft:nftables unshare:util-linux prometheus:prometheus curl:curl jq:jq
	PATH="$(CURDIR)/$(SCRIPTS_PYTHON)/bin:$$PATH" make/known-tests $(BUGS); shown=$$?; \
	$(if $(BUGS),,COASTPIC_KNOWN_BUG=1 npm --prefix console test -- open.spec &&) exit $$shown

# Debian has the module that makes an environment in a package of its own, which brings no program to look for.
python-venv:
	@python3 -c 'import ensurepip' 2>/dev/null || make/install-missing python3-venv:python3-venv

.tools/ruff-%/ready: | python-venv
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check ruff==$*
	touch $@

$(SCRIPTS_PYTHON)/ready: checks/open/requirements.txt | python-venv
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check -r $<
	touch $@
