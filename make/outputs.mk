.PHONY: check-outputs outside-readers

READERS := .tools/readers

check-outputs: build outside-readers $(READERS)/ready ## Read the feeds with other people's programs; run the examples, guide and alerts
	$(READERS)/bin/pytest -q -p no:cacheprovider checks/outputs

outside-readers:
	@for program in tshark text2pcap gpsdecode ogrinfo promtool systemd-analyze curl jq; do command -v $$program >/dev/null || missing=1; done; \
	[ -z "$$missing" ] || { sudo=$$([ "$$(id -u)" = 0 ] || echo sudo); $$sudo apt-get update && $$sudo env DEBIAN_FRONTEND=noninteractive \
		apt-get install --yes --no-install-recommends tshark gpsd-clients gdal-bin prometheus systemd curl jq; }

$(READERS)/ready: checks/outputs/requirements.txt
	python3 -m venv $(READERS)
	$(READERS)/bin/pip install --quiet -r $<
	touch $@
