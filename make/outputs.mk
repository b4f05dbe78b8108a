.PHONY: check-outputs outside-readers

READERS := .tools/readers

check-outputs: build outside-readers $(READERS)/ready ## Read the feeds with other people's programs; run the examples, guide and alerts
	$(READERS)/bin/pytest -q -p no:cacheprovider checks/outputs

outside-readers:
	@make/install-missing tshark:tshark text2pcap:wireshark-common gpsdecode:gpsd-clients ogrinfo:gdal-bin \
		promtool:prometheus systemd-analyze:systemd curl:curl jq:jq

$(READERS)/ready: checks/outputs/requirements.txt
	python3 -m venv $(READERS)
	$(READERS)/bin/pip install --quiet -r $<
	touch $@
