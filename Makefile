# The front door. CMake does the building.
BUILD ?= build
PYTHON := /usr/bin/python3
SOURCES = $(shell find src lab tests bench proto -name '*.cc' -o -name '*.h' -o -name '*.proto')
SCRIPTS := lab lab/kvm/run tests/kvm/campaign tests tests/checker/check tests/maintenance/run bench bench/regenerate bench/libvirt/compare bench/verify-moves bench/slow-hosts tools/check-layers tools/count-tests bench/make-images tools/openapi tools/tidy packaging/make-manuals
REPORTS = $(BUILD)/unit.xml $(BUILD)/end-to-end.xml
# The longest test starts first.
END_TO_END := tests/kvm tests/checker tests/e2e tests/lab
# How many end-to-end tests run at once: one for each 4 cores, if it can have 3 GiB.
LABS ?= $(shell awk -v cores=$$(nproc) '/^MemAvailable/ { labs = int($$2 / 3 / 2^20); \
          if (labs > cores / 4) labs = int(cores / 4); print labs ? labs : 1 }' /proc/meminfo)
MAKEFLAGS += --no-print-directory

.PHONY: build demo demo-libvirt linux-guest kvm-host package check test test-programs unit end-to-end fuzz sanitize lint tidy format configure clean

build: configure
	cmake --build $(BUILD)

configure:
	@tools/install-packages build
	@test -f $(BUILD)/build.ninja || cmake -B $(BUILD) -G Ninja $(CMAKE_FLAGS)

demo: build
	$(BUILD)/bin/gangway-lab run scenarios/demo.toml

linux-guest: build
	@tools/install-packages qemu
	cmake --build $(BUILD) --target linux-guest

kvm-host: linux-guest
	@tools/install-packages kvm
	cmake --build $(BUILD) --target kvm-host

demo-libvirt: linux-guest
	$$([ $$(id -u) = 0 ] || echo sudo) $(BUILD)/bin/gangway-lab run scenarios/demo-libvirt.toml

package: build
	@tools/install-packages package
	cpack --config $(BUILD)/CPackConfig.cmake

# The tests that need no etcd, no QEMU and no lab, for use while editing.
check: configure
	cmake --build $(BUILD) --target quick-tests
	ctest --test-dir $(BUILD) --output-on-failure --progress --label-regex quick \
	  --exclude-regex EveryInterleaving -j $$(nproc)

# Goes on after a failure, so that one run shows them all.
test:
	@tools/install-packages build test qemu
	@$(MAKE) test-programs
	@rm -f $(REPORTS)
	@$(MAKE) --keep-going lint unit end-to-end; status=$$?; tools/count-tests $(REPORTS); exit $$status

test-programs: configure
	@tools/install-packages test qemu
	cmake --build $(BUILD) --target all linux-guest tests

unit: test-programs
	ctest --test-dir $(BUILD) --output-on-failure --output-junit unit.xml -j $$(nproc)

end-to-end: kvm-host
	@tools/install-packages test
	GANGWAY_BIN=$(abspath $(BUILD))/bin $(PYTHON) -m pytest -q -n $(LABS) \
	  --basetemp $(BUILD)/pytest --junitxml $(BUILD)/end-to-end.xml $(END_TO_END)

# Each fuzzer for five minutes.
fuzz: configure
	@tools/install-packages test
	cmake --build $(BUILD) --target fuzz

sanitize:
	@tools/install-packages build test qemu
	tools/sanitize address,undefined $(BUILD)/asan
	tools/sanitize thread $(BUILD)/tsan

lint: build
	@tools/install-packages test
	@echo clang-format-19 --dry-run ...; clang-format-19 --dry-run --Werror $(SOURCES)
	tools/check-layers
	@for each in tests/planted/*.patch bench/variants/*.patch; do patch -sp1 -F0 --dry-run <$$each || exit; done
	black --quiet --check --diff $(SCRIPTS)
	pyflakes3 $(SCRIPTS)

tidy: build
	@tools/install-packages tidy
	tools/tidy $(BUILD)

format:
	clang-format-19 -i $(SOURCES)
	black --quiet $(SCRIPTS)

clean:
	rm -rf $(BUILD)
