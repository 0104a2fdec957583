# The emulated guest. It must not use src/: the audit relies on its being independent.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(gangway_lab_guest STATIC ${sources})
target_include_directories(gangway_lab_guest INTERFACE ..)
target_compile_definitions(gangway_lab_guest PUBLIC OPENSSL_API_COMPAT=10101)
target_link_libraries(gangway_lab_guest PUBLIC crypto zstd xxhash nlohmann_json::nlohmann_json
                      Threads::Threads)

add_executable(gangway-guest main.cc)
target_link_libraries(gangway-guest gangway_lab_guest CLI11::CLI11)
# Every move starts one and a lab runs thousands, so it does without the dynamic loader.
if(NOT GANGWAY_SANITIZE)
  target_link_options(gangway-guest PRIVATE -static)
endif()
