find_package(GTest REQUIRED)
include(GoogleTest)
add_custom_target(quick-tests)    # `make check`
add_custom_target(test-programs)  # `make test`
add_custom_target(tests)          # those, and what only the long tests need
add_dependencies(tests test-programs)

# These get the label "long", which moves them from `make test` to `make test-long`.
string(JOIN : long_tests
       CordonOrdersTest.*
       CancelSwitchover.MoveIsAbortedAtItsFourthLatePause
       CancelSwitchover.PagesThatWereLeftGoInAnOrdinaryRound
       CancelledMove.RepliesAreWaitedForHoweverLowTheCap
       DrainTest.AGuestWhosePauseCannotFit*
       DrainTest.OverrunsWhileHostsComeAndGo*
       DrainTest.RetriesElsewhere*
       Etcd.ALoad*
       Logs.StoreNoFrameIfTheDiskBeginsToHang*
       MissingAnswersTest.QuestionsAboutLostDomains*
       Handover.EveryInterleavingOfADomainsTwoMovesAndACrash
       Handover.EveryInterleavingOfTwoMovesAndTwoCrashes
       RecoveryTest.ACopyThatNeverEnds*
       Supervisor.*
       Supervisor/LostWrite.*
       Supervisor/OneFault.*)

add_library(test_headers OBJECT support/precompiled.cc)
target_link_libraries(test_headers gangway_base GTest::gmock)
target_precompile_headers(test_headers PRIVATE ../src/base/precompiled.h <gmock/gmock.h>)

add_library(test_main OBJECT support/test_main.cc)
target_link_libraries(test_main GTest::gmock)

# Each folder of unit/ and integration/ tests the folder of src/ with the same name. Unit tests run in
# one process. Integration tests start etcd, QEMU or whole clusters. unit/ledger/ is built as
# ledger_integration_test, and integration/ledger/ as ledger_integration_test.
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} unit/* integration/*)
foreach(folder ${folders})
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
  cmake_path(GET folder FILENAME layer)
  if(sources AND TARGET gangway_${layer})
    if(folder MATCHES ^unit/)
      set(program ${layer}_test)
    else()
      set(program ${layer}_integration_test)
    endif()
    add_executable(${program} ${sources})
    target_include_directories(${program} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
    target_link_libraries(${program} gangway_${layer} gangway_ca test_main)
    if(NOT layer STREQUAL lab_guest)
      target_precompile_headers(${program} REUSE_FROM test_headers)
    endif()
    set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    gtest_discover_tests(${program} DISCOVERY_MODE PRE_TEST TEST_FILTER ${long_tests} PROPERTIES LABELS long)
    if(folder MATCHES ^unit/ AND NOT layer STREQUAL lab_guest)  # its tests take long
      gtest_discover_tests(${program} DISCOVERY_MODE PRE_TEST TEST_FILTER -${long_tests} PROPERTIES LABELS quick)
      add_dependencies(quick-tests ${program})
    else()
      gtest_discover_tests(${program} DISCOVERY_MODE PRE_TEST TEST_FILTER -${long_tests})
    endif()
    add_dependencies(test-programs ${program})
  endif()
endforeach()

add_dependencies(guest_integration_test gangway-guest linux-guest)
target_compile_definitions(guest_integration_test PRIVATE GANGWAY_BIN="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")

add_executable(devious-guest support/devious_guest.cc)
set_target_properties(devious-guest PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
add_dependencies(guest_integration_test devious-guest)
target_compile_definitions(guest_integration_test PRIVATE DEVIOUS_GUEST="$<TARGET_FILE:devious-guest>")

add_library(failing_calls SHARED support/failing_calls.cc)
target_include_directories(failing_calls PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
set_target_properties(failing_calls PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(disks_test failing_calls)
target_link_libraries(libvirt_test failing_calls)

add_executable(test-supervisor support/supervisor_main.cc)
target_link_libraries(test-supervisor gangway_etcd)
set_target_properties(test-supervisor PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
foreach(program etcd_integration_test ledger_integration_test control_integration_test)
  add_dependencies(${program} test-supervisor)
  target_compile_definitions(${program} PRIVATE TEST_SUPERVISOR="$<TARGET_FILE:test-supervisor>")
endforeach()

add_library(simulated_racks STATIC support/simulated_racks.cc support/simulated_racks_libvirt.cc)
target_include_directories(simulated_racks PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(simulated_racks PUBLIC gangway_ledger gangway_ca)
target_precompile_headers(simulated_racks REUSE_FROM gangway_base)
target_link_libraries(control_integration_test simulated_racks gangway_agent)
target_sources(control_integration_test PRIVATE support/twin_writes.cc)
target_link_options(control_integration_test PRIVATE  # etcd::Client::transact()
  LINKER:--wrap=_ZN7gangway4etcd6Client8transactENS0_11TransactionENSt6chrono8durationIlSt5ratioILl1ELl1000000000EEEE)

add_library(memory_ledger STATIC support/memory_ledger.cc)
target_include_directories(memory_ledger PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(memory_ledger PUBLIC gangway_ledger gangway_ca)
target_precompile_headers(memory_ledger REUSE_FROM gangway_base)
target_sources(agent_integration_test PRIVATE support/scripted_guest.cc support/small_cluster.cc)
foreach(program rack_test replication_test agent_integration_test)
  target_link_libraries(${program} memory_ledger)
endforeach()

if(NOT GANGWAY_SANITIZE MATCHES thread)  # it has one thread, and an allocator of its own
  add_subdirectory(sim)
endif()
if(NOT GANGWAY_SANITIZE)
  add_subdirectory(fuzz)
endif()
