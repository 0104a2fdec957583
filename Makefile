# The front door. CMake does the building.
BUILD ?= build
PYTHON := /usr/bin/python3
SOURCES = $(shell find src lab tests bench proto -name '*.cc' -o -name '*.h' -o -name '*.proto')
SCRIPTS := lab tests tests/checker/check bench bench/regenerate bench/qemu/compare tools/check-layers tools/openapi tools/tidy packaging/make-manuals

.PHONY: build demo demo-qemu linux-guest package test unit end-to-end fuzz sanitize lint format configure clean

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

demo-qemu: linux-guest
	$(BUILD)/bin/gangway-lab run scenarios/demo-qemu.toml

package: build
	@tools/install-packages package
	cpack --config $(BUILD)/CPackConfig.cmake

test:
	@tools/install-packages build test
	$(MAKE) lint unit end-to-end

unit: linux-guest
	cmake --build $(BUILD) --target tests
	ctest --test-dir $(BUILD) --output-on-failure -j $$(nproc)

end-to-end: linux-guest
	GANGWAY_BIN=$(abspath $(BUILD))/bin $(PYTHON) -m pytest -q -n $$(( ($$(nproc) + 3) / 4 )) tests

# Each fuzzer for five minutes.
fuzz: configure
	@tools/install-packages test
	cmake --build $(BUILD) --target fuzz

sanitize:
	@tools/install-packages build test qemu
	tools/sanitize address,undefined $(BUILD)/asan
	tools/sanitize thread $(BUILD)/tsan

lint: build
	clang-format-19 --dry-run --Werror $(SOURCES)
	tools/check-layers
	black --quiet --check --diff $(SCRIPTS)
	pyflakes3 $(SCRIPTS)
	tools/tidy $(BUILD)

format:
	clang-format-19 -i $(SOURCES)
	black --quiet $(SCRIPTS)

clean:
	rm -rf $(BUILD)
