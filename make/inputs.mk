.PHONY: check-inputs

INPUT_PEERS := .tools/inputs

check-inputs: build $(INPUT_PEERS)/ready ## Check the site agent against pyais and libasterix, on running clusters (needs Python 3)
	$(INPUT_PEERS)/bin/pytest -q -rsP -p no:cacheprovider checks/inputs

$(INPUT_PEERS)/ready: checks/inputs/requirements.txt
	python3 -m venv $(INPUT_PEERS)
	$(INPUT_PEERS)/bin/pip install --quiet -r $<
	touch $@
