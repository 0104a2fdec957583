# The front door. CMake does the building.
BUILD ?= build
PYTHON := /usr/bin/python3
SOURCES = $(shell find src lab tests bench proto -name '*.cc' -o -name '*.h' -o -name '*.proto')
SCRIPTS := lab lab/kvm/run lab/nova-lab nova-driver bench/nova tests/kvm/campaign tests tests/checker/check tests/checker/promises tests/maintenance/run bench bench/regenerate bench/libvirt/compare bench/libvirt/table bench/machines/step bench/machines/judge bench/machines/gate bench/machines/time-spent bench/verify-moves bench/slow-hosts tools/bug-index tools/check-layers tools/check-types tools/count-tests tools/flakes tools/shake tools/shaking bench/make-images tools/openapi tools/tidy packaging/make-manuals packaging/make-documents
REPORTS = $(BUILD)/unit.xml $(BUILD)/end-to-end.xml
LONG_REPORTS = $(REPORTS:.xml=-long.xml) $(BUILD)/end-to-end-large.xml
# The longest test starts first.
END_TO_END := tests/nova tests/kvm tests/checker tests/defects tests/e2e tests/lab
# How many end-to-end tests a stage runs at once: one for each so many cores, if it can have 3 GiB.
labs = $(shell awk -v most=$$(($$(nproc) / $1)) '/^MemAvailable/ { labs = int($$2 / 3 / 2^20); \
         if (labs > most) labs = most; print labs ? labs : 1 }' /proc/meminfo)
LABS ?= $(call labs,4)
SMALL_LABS = $(if $(filter file,$(origin LABS)),$(call labs,2),$(LABS))
# Few, or they would take every core before the emulated KVM host has asked for its own.
LARGE_LABS = $(call labs,16)
# Each lab, and each run of ctest, waits here for cores of its own. So stages may run at once.
CORES = $(abspath $(BUILD))/cores
CTEST_CORES = $(shell awk -v all=$$(nproc) 'BEGIN { print (all > 32 ? int(all / 4) : all > 8 ? 8 : all) }')
# Two makes may run at once, and ninja has no lock of its own.
CMAKE_BUILD = flock $(BUILD) cmake --build $(BUILD)
# Each names its report after the target that runs it. Most of ctest's time is spent waiting.
CTEST = tests/own_cores.py run $(CORES) $(CTEST_CORES) $@ \
        ctest --test-dir $(BUILD) --output-on-failure --output-junit $@.xml -j $$(($(CTEST_CORES) / 2 + 2))
# With loadgroup the tests are handed out singly, so that no lab is left with a queue of long ones.
PYTEST = GANGWAY_BIN=$(abspath $(BUILD))/bin $(PYTHON) -m pytest -q --dist loadgroup --own-cores=$(CORES) --stage=$@ \
         --basetemp $(BUILD)/$@ --junitxml $(BUILD)/$@.xml $(END_TO_END)
MAKEFLAGS += --no-print-directory

.PHONY: build demo demo-libvirt demo-nova linux-guest kvm-host package check test test-long test-upgrade known-issues campaigns test-programs all-programs unit unit-long end-to-end end-to-end-long end-to-end-large fuzz sanitize lint tidy format configure clean

build: configure
	$(CMAKE_BUILD)

configure:
	@tools/install-packages build
	@test -f $(BUILD)/build.ninja || cmake -B $(BUILD) -G Ninja $(CMAKE_FLAGS)

demo: build
	$(BUILD)/bin/gangway-lab run scenarios/demo.toml

linux-guest: build
	@tools/install-packages qemu
	$(CMAKE_BUILD) --target linux-guest

kvm-host: linux-guest
	@tools/install-packages kvm
	$(CMAKE_BUILD) --target kvm-host

demo-libvirt: linux-guest
	$$([ $$(id -u) = 0 ] || echo sudo) $(BUILD)/bin/gangway-lab run scenarios/demo-libvirt.toml

demo-nova: linux-guest
	$$([ $$(id -u) = 0 ] || echo sudo) env GANGWAY_BIN=$(BUILD)/bin lab/nova-lab demo

package: build
	@tools/install-packages package
	cpack --config $(BUILD)/CPackConfig.cmake

# The tests that need no etcd, no QEMU and no lab, for use while editing.
check: configure
	$(CMAKE_BUILD) --target quick-tests
	ctest --test-dir $(BUILD) --output-on-failure --progress --label-regex quick \
	  --exclude-regex EveryInterleaving -j $$(nproc)

# Each promise and feature once. It goes on after a failure, so that one run shows them all.
test:
	@tools/install-packages build test qemu
	@rm -f $(REPORTS)
	@$(MAKE) test-programs
	@$(MAKE) --keep-going end-to-end unit lint; status=$$?; tools/count-tests $(REPORTS); exit $$status

# All the tests that `make test` leaves out: those with the label or the marker "long".
test-long:
	@rm -f $(LONG_REPORTS)
	@$(MAKE) --keep-going unit-long end-to-end-long end-to-end-large; status=$$?; tools/count-tests $(LONG_REPORTS); exit $$status

test-programs: configure
	@tools/install-packages test qemu
	$(CMAKE_BUILD) --target all linux-guest test-programs

# All that CI runs, in one build, which keeps every core busy to its end.
all-programs: configure
	@tools/install-packages test qemu kvm tidy
	$(CMAKE_BUILD) --target all linux-guest kvm-host tests
	@# ctest writes its lists of tests when it first runs, which two of them must not do at once.
	ctest --test-dir $(BUILD) --show-only | tail -1

unit: test-programs
	$(CTEST) --label-exclude long

unit-long: test-programs
	$(CMAKE_BUILD) --target tests
	$(CTEST) --label-regex long

end-to-end: kvm-host
	@tools/install-packages test
	$(PYTEST) -n $(LABS) -m 'not (long or slow or known_issue)'

end-to-end-long: kvm-host
	@tools/install-packages test
	$(PYTEST) -n $(SMALL_LABS) -m 'long and not (large or known_issue or slow)'

end-to-end-large: test-programs
	$(PYTEST) -n $(LARGE_LABS) -m 'large and not (known_issue or slow)'

# The tests that are expected to fail. Each shows an entry of docs/known-issues.md.
known-issues: test-programs kvm-host
	$(PYTEST) -n $(SMALL_LABS) -m 'known_issue and not slow' -rX

# Upgrades clusters of the releases with protocols 5 to 8, which it builds from git's history.
# With STORED=tests/upgrade it renews the files from which tests/e2e/test_upgrade.py starts.
OLD_BINS = $(foreach commit,3253054 872b4a4a 67402373 b2a3326a,$(BUILD)/releases/$(commit)/build/bin)
$(BUILD)/releases/%/build/bin/gangwayd: | configure
	tests/upgrade/build-release $* $(BUILD)/releases/$*
test-upgrade: END_TO_END := tests/e2e/upgrade_live.py tests/e2e/upgrade_orders.py
test-upgrade: test-programs $(OLD_BINS:=/gangwayd)
	GANGWAY_OLD_BINS="$(OLD_BINS)" GANGWAY_STORED=$(STORED) $(PYTEST)

# What is too long for CI. `make campaigns SEED=7 ONLY="promises year"` chooses.
campaigns: all-programs
	GANGWAY_BIN=$(abspath $(BUILD))/bin LABS=$(LABS) SEED=$(SEED) tests/campaigns $(ONLY)

# Each fuzzer for five minutes.
fuzz: configure
	@tools/install-packages test
	$(CMAKE_BUILD) --target fuzz

sanitize:
	@tools/install-packages build test qemu
	tools/sanitize address,undefined $(BUILD)/asan
	tools/sanitize thread $(BUILD)/tsan

lint: build
	@tools/install-packages test
	@echo clang-format-19 --dry-run ...; clang-format-19 --dry-run --Werror $(SOURCES)
	tools/check-layers
	@for each in tests/planted/*.patch bench/variants/*.patch; do patch -sp1 -F0 --dry-run <$$each || exit; done
	tools/black --quiet --check --diff $(SCRIPTS)
	pyflakes3 $(SCRIPTS)
	tools/check-types

tidy: build
	@tools/install-packages tidy
	tools/tidy $(BUILD)

format:
	clang-format-19 -i $(SOURCES)
	tools/black --quiet $(SCRIPTS)

clean:
	rm -rf $(BUILD)
