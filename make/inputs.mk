.PHONY: check-inputs

# A shore network's AIS with $PGHP times, such as stream_example.txt of github.com/dma-ais/AisLib.
# It is not in this repository; without it those checks are skipped.
DANISH_AIS ?= ../shared/data/danish-ais/stream_example.txt

INPUT_PEERS := .tools/inputs

check-inputs: build $(INPUT_PEERS)/ready ## Check the site agent against pyais and libasterix, on running clusters (needs Python 3)
	DANISH_AIS="$(abspath $(DANISH_AIS))" $(INPUT_PEERS)/bin/pytest -q -rsP -p no:cacheprovider checks/inputs

$(INPUT_PEERS)/ready: checks/inputs/requirements.txt
	python3 -m venv $(INPUT_PEERS)
	$(INPUT_PEERS)/bin/pip install --quiet -r $<
	touch $@
