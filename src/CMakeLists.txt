# One library for each folder, from every .cc file in it but main.cc. A folder may use only those
# listed before it.
function(layer folder)
  string(REPLACE / _ name ${folder})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(gangway_${name} STATIC ${sources})
  target_link_libraries(gangway_${name} PUBLIC ${ARGN})
  if(NOT name STREQUAL base)
    target_precompile_headers(gangway_${name} REUSE_FROM gangway_base)
  endif()
endfunction()

layer(base gangway_proto Boost::headers fmt::fmt spdlog::spdlog absl::flat_hash_map
      absl::flat_hash_set absl::strings OpenSSL::SSL Threads::Threads tomlplusplus::tomlplusplus
      nlohmann_json::nlohmann_json IPSec_MB)
target_include_directories(gangway_base PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
# Asio's own ways of allocating miss the allocator's fast path.
target_compile_definitions(gangway_base PUBLIC BOOST_ASIO_SEPARATE_COMPILATION
                           BOOST_ASIO_DISABLE_AWAITABLE_FRAME_RECYCLING
                           BOOST_ASIO_DISABLE_STD_ALIGNED_ALLOC
                           GANGWAY_VERSION="${PROJECT_VERSION}")
target_precompile_headers(gangway_base PRIVATE base/precompiled.h)
layer(page gangway_base lz4 zstd xxhash)
layer(net gangway_base)
# The kernel's <linux/tcp.h> cannot be included beside the C library's, which Asio brings in.
set_source_files_properties(net/socket_traffic.cc net/tcp_info.cc
                            PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
layer(ca gangway_net)
layer(nova gangway_net)
if(Boost_VERSION VERSION_GREATER_EQUAL 1.82)
  target_link_libraries(gangway_nova PUBLIC -l:libboost_url.a)
endif()
layer(disks gangway_page)
layer(guest gangway_page gangway_disks)
layer(libvirt/connection gangway_guest virt virt-qemu pugixml)
layer(libvirt/qemu gangway_libvirt_connection)
layer(libvirt/storage gangway_libvirt_qemu)
layer(libvirt/checks gangway_libvirt_storage)
layer(libvirt/inventory gangway_libvirt_checks)
layer(libvirt/migration gangway_libvirt_inventory)
layer(libvirt/host gangway_libvirt_inventory gangway_libvirt_migration)
add_library(gangway_libvirt ALIAS gangway_libvirt_host)  # for tests
layer(etcd gangway_net absl::strings)
layer(ledger/rules gangway_base)
layer(ledger/client gangway_ledger_rules gangway_etcd)
layer(ledger/server gangway_ledger_rules gangway_etcd)
add_library(gangway_ledger INTERFACE)  # for tests, which play both sides
target_link_libraries(gangway_ledger INTERFACE gangway_ledger_client gangway_ledger_server)
layer(rack gangway_ledger_client)
layer(vault gangway_page)
layer(replication gangway_vault gangway_rack)
layer(dedup gangway_replication)
layer(transfer gangway_dedup)
layer(move gangway_transfer gangway_guest)
layer(agent gangway_move gangway_nova)
layer(placement gangway_base)
layer(control gangway_ledger_server gangway_placement gangway_nova gangway_page gangway_disks)
# Clang finds a deprecated call inside libstdc++ 12's own std::stable_sort.
target_compile_options(gangway_placement PRIVATE -Wno-deprecated-declarations)
target_compile_options(gangway_control PRIVATE -Wno-deprecated-declarations)
layer(api gangway_control gangway_page)
layer(daemon gangway_agent gangway_api gangway_libvirt_host)
layer(cli gangway_ca gangway_ledger_rules CLI11::CLI11)

# The web page is built into the daemon.
file(GLOB web_files CONFIGURE_DEPENDS api/web/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_files})
foreach(file ${web_files})
  file(READ ${file} content)
  cmake_path(GET file FILENAME name)
  string(APPEND web_entries "{\"${name}\", R\"web(${content})web\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/generated/web_files.inc CONTENT "@web_entries@" @ONLY)

add_executable(gangwayd daemon/main.cc)
target_link_libraries(gangwayd gangway_daemon CLI11::CLI11)
add_executable(gangway cli/main.cc)
target_link_libraries(gangway gangway_cli)

# One build must run on several distributions. So the programs load only libraries whose interface
# is stable, and contain the others. These archives come before the layers' shared libraries on the
# command line, which the linker then drops as unused. packaging/debian/copyright has their notices.
if(NOT GANGWAY_SANITIZE)  # a sanitizer has an allocator of its own, and is never packaged
  file(GLOB abseil ${absl_DIR}/../../libabsl_*.a)
  set(archives -l:libprotobuf.a -l:libIPSec_MB.a -l:libpugixml.a ${abseil})
  add_library(built_in OBJECT built_in.cc)
  target_link_libraries(built_in PRIVATE spdlog::spdlog tomlplusplus::tomlplusplus)
  target_link_options(built_in INTERFACE -static-libstdc++)
  target_link_libraries(gangway built_in ${archives})
  target_link_libraries(gangwayd built_in ${archives} -l:libjemalloc_pic.a)
endif()
