add_executable(bench-simulated-racks control_plane/racks.cc)
target_link_libraries(bench-simulated-racks simulated_racks CLI11::CLI11)

file(GLOB index_sources CONFIGURE_DEPENDS index/*.cc)
add_executable(bench-index ${index_sources})
target_link_libraries(bench-index gangway_dedup gangway_ca CLI11::CLI11)
add_dependencies(tests bench-index)
add_test(NAME index_grants_each_name_once COMMAND bench-index --size 16GiB --racks 2 --hosts 5)
set_tests_properties(index_grants_each_name_once PROPERTIES LABELS long)

add_executable(bench-hash-and-compress limits/hash_and_compress.cc)
target_link_libraries(bench-hash-and-compress gangway_page gangway_lab_guest)

add_executable(bench-calls EXCLUDE_FROM_ALL limits/calls.cc)
target_link_libraries(bench-calls gangway_ca jemalloc)

add_executable(bench-grants EXCLUDE_FROM_ALL limits/grants.cc)
target_link_libraries(bench-grants gangway_rack memory_ledger jemalloc)

add_executable(bench-resend-count EXCLUDE_FROM_ALL limits/resend_count.cc)
target_link_libraries(bench-resend-count gangway_dedup gangway_ca jemalloc)

add_executable(bench-own-or-library EXCLUDE_FROM_ALL limits/own_or_library.cc)
target_link_libraries(bench-own-or-library gangway_base)

find_package(GTest REQUIRED)
add_executable(bench-vault-restart vault_restart.cc ../tests/support/scripted_guest.cc
               ../tests/support/small_cluster.cc)
target_link_libraries(bench-vault-restart gangway_agent memory_ledger GTest::gmock_main)

file(GLOB model_sources CONFIGURE_DEPENDS drain_model/*.cc)
add_executable(bench-drain-model ${model_sources})
target_link_libraries(bench-drain-model gangway_control gangway_rack CLI11::CLI11)
add_dependencies(tests bench-drain-model)
add_test(NAME finite_hosts_fill_the_uplink
         COMMAND bench-drain-model --at-most 1.15 ${PROJECT_SOURCE_DIR}/scenarios/true-size.toml
                 ${PROJECT_SOURCE_DIR}/scenarios/incompressible.toml)
set_tests_properties(finite_hosts_fill_the_uplink PROPERTIES LABELS long)

add_executable(bench-codec corpus/codec.cc)
target_link_libraries(bench-codec gangway_page CLI11::CLI11)
