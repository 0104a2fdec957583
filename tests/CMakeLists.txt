find_package(GTest REQUIRED)
include(GoogleTest)
add_custom_target(tests)

# One program for each folder of unit/, which tests the folder of src/ with the same name.
file(GLOB folders CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(folder ${folders})
  file(GLOB sources CONFIGURE_DEPENDS unit/${folder}/*.cc)
  if(sources AND TARGET gangway_${folder})
    add_executable(${folder}_test ${sources})
    target_include_directories(${folder}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
    target_link_libraries(${folder}_test gangway_${folder} GTest::gmock_main)
    set_target_properties(${folder}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    gtest_discover_tests(${folder}_test DISCOVERY_MODE PRE_TEST)
    add_dependencies(tests ${folder}_test)
  endif()
endforeach()

add_dependencies(guest_test gangway-guest linux-guest)
target_compile_definitions(guest_test PRIVATE GANGWAY_BIN="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")

add_executable(test-keeper support/keeper_main.cc)
target_link_libraries(test-keeper gangway_store)
set_target_properties(test-keeper PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
foreach(program store_test ledger_test drain_test)
  add_dependencies(${program} test-keeper)
  target_compile_definitions(${program} PRIVATE TEST_KEEPER="$<TARGET_FILE:test-keeper>")
endforeach()

add_library(simulated_racks STATIC support/simulated_racks.cc)
target_include_directories(simulated_racks PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(simulated_racks PUBLIC gangway_ledger)
target_link_libraries(drain_test simulated_racks)

add_library(memory_ledger STATIC support/memory_ledger.cc)
target_include_directories(memory_ledger PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(memory_ledger PUBLIC gangway_ledger)
target_sources(agent_test PRIVATE support/scripted_guest.cc support/small_cluster.cc)
foreach(program rack_test vault_test agent_test)
  target_link_libraries(${program} memory_ledger)
endforeach()

if(NOT GANGWAY_SANITIZE MATCHES thread)  # it has one thread, and an allocator of its own
  add_subdirectory(sim)
endif()
if(NOT GANGWAY_SANITIZE)
  add_subdirectory(fuzz)
endif()

# A call that daemon/built_in.cc does not provide for would silently bring a shared library back.
if(NOT GANGWAY_SANITIZE)
  add_test(NAME DaemonUsesNoSharedCxxLibrary COMMAND ldd $<TARGET_FILE:gangwayd>)
  set_tests_properties(DaemonUsesNoSharedCxxLibrary PROPERTIES FAIL_REGULAR_EXPRESSION "libstdc")
endif()
