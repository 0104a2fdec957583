# The shipping libraries, with fakes/ in the place of their files that touch the world. The linker
# takes nothing from a library that the program has defined already.
file(GLOB sources CONFIGURE_DEPENDS *.cc fakes/*.cc)
add_executable(gangway-sim ${sources})
target_include_directories(gangway-sim PRIVATE ..)
target_link_libraries(gangway-sim gangway_agent gangway_control CLI11::CLI11)
target_precompile_headers(gangway-sim REUSE_FROM gangway_base)
# mold would also take a replaced file for the sake of a template that a shared library refers to.
target_link_options(gangway-sim PRIVATE -no-pie -fuse-ld=bfd)
set_target_properties(gangway-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
add_dependencies(tests gangway-sim)

if(GANGWAY_SANITIZE MATCHES address)
  add_test(NAME Simulator COMMAND gangway-sim --seeds 200)
else()
  add_test(NAME Simulator COMMAND gangway-sim --seeds 1000)
  add_test(NAME Simulator.Stalls COMMAND gangway-sim --stalls --seeds 100)
  add_test(NAME Simulator.Domains COMMAND gangway-sim --domains --seeds 300)
endif()
add_test(NAME Simulator.FirstSeeds COMMAND gangway-sim --seeds 50)
set_tests_properties(Simulator.FirstSeeds PROPERTIES LABELS quick)
add_dependencies(quick-tests gangway-sim)
