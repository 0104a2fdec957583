# Each fuzzer compiles the parsers that it aims at once more, with coverage and sanitizers, and takes
# the rest from the ordinary libraries. `make test-long` gives each a fixed number of inputs;
# `make fuzz` gives each minutes.
add_custom_target(fuzz)
function(fuzzer name runs layers)
  list(TRANSFORM layers PREPEND gangway_)
  list(TRANSFORM ARGN PREPEND ${CMAKE_SOURCE_DIR}/src/)
  add_executable(${name}_fuzzer ${name}.cc ${ARGN})
  target_include_directories(${name}_fuzzer PRIVATE ..)
  target_compile_options(${name}_fuzzer PRIVATE -O1 -fsanitize=fuzzer,address,undefined
                         -fno-sanitize-recover=all)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer,address,undefined)
  target_link_libraries(${name}_fuzzer ${layers} GTest::gmock)
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  add_dependencies(tests ${name}_fuzzer)
  add_test(NAME Fuzz.${name} COMMAND ${name}_fuzzer -seed=1 -runs=${runs})
  set_tests_properties(Fuzz.${name} PROPERTIES LABELS long)
  add_custom_target(fuzz-${name} COMMAND ${name}_fuzzer -max_total_time=300 -print_final_stats=1)
  add_dependencies(fuzz fuzz-${name})
endfunction()

fuzzer(wire 1500 ca net/connection.cc net/message_reader.cc net/message_writer.cc net/router.cc)
fuzzer(ledger 4000 "control;ca" net/parse.cc ledger/server/service.cc ledger/server/guest_calls.cc
       ledger/rules/guests.cc ledger/rules/uncommitted.cc)
fuzzer(configuration 20000 "daemon;cli" base/config_table.cc base/units.cc daemon/config.cc
       net/config.cc cli/vm_file.cc)
fuzzer(vault 20000 vault vault/frame.cc vault/image.cc vault/page_reader.cc page/delta.cc
       page/compression.cc)
fuzzer(move 50000 move transfer/wire.cc transfer/page_codec.cc dedup/verified_pages.cc dedup/core_transfer_log.cc
       vault/page_reader.cc page/delta.cc page/compression.cc)
fuzzer(similarity 20000 page page/similarity/decoder.cc page/similarity/pointer_filter.cc
       page/compression.cc)
fuzzer(qemu_stream 30000 libvirt_qemu libvirt/qemu/stream.cc libvirt/qemu/domain_memory.cc)
