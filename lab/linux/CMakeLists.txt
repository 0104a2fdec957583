# The lab's real guest. These programs run inside others, so they are never built with a sanitizer,
# and cannot share gangway_lab_guest's objects.
set(folder ${CMAKE_BINARY_DIR}/lib/gangway-lab)
set_directory_properties(PROPERTIES LINK_OPTIONS "-fuse-ld=mold;LINKER:--as-needed")
add_compile_options(-fno-sanitize=all -fvisibility=hidden)
add_compile_definitions(OPENSSL_API_COMPAT=10101)
include_directories(..)

add_library(qemu_probe_body MODULE qemu_probe.cc ../guest/event_log.cc ../guest/spec.cc ../guest/system.cc)
target_link_libraries(qemu_probe_body crypto)
add_library(qemu_probe MODULE qemu_probe_loader.cc)
add_dependencies(qemu_probe qemu_probe_body)
set_target_properties(qemu_probe qemu_probe_body PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${folder})

add_library(like_nfs MODULE like_nfs.cc)
set_target_properties(like_nfs PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${folder})
add_dependencies(qemu_probe like_nfs)

add_executable(workload EXCLUDE_FROM_ALL workload.cc kvm_jobs.cc local_disk.cc
               ../guest/content.cc ../guest/disk.cc ../guest/direct_reader.cc ../guest/layout.cc
               ../guest/machine.cc ../guest/script.cc ../guest/spec.cc ../guest/system.cc)
target_link_libraries(workload crypto -static)
# QEMU emulates vector instructions by calls, so plain ones fill and check memory faster.
target_compile_definitions(workload PRIVATE XXH_INLINE_ALL XXH_VECTOR=XXH_SCALAR)
target_compile_options(workload PRIVATE -fno-vectorize -fno-slp-vectorize)
set_target_properties(workload PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_custom_command(
  OUTPUT ${folder}/tiny.raw
  COMMAND as --32 -o tiny.o ${CMAKE_CURRENT_SOURCE_DIR}/tiny.s
  COMMAND ${CMAKE_OBJCOPY} -O binary -j .text tiny.o ${folder}/tiny.raw
  DEPENDS tiny.s
  COMMENT "Making the tiny guest")
add_custom_target(tiny-guest ALL DEPENDS ${folder}/tiny.raw)

# Not part of the default build, since it downloads packages.
add_custom_command(
  OUTPUT ${folder}/root.raw
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/build-image $<TARGET_FILE:workload> ${folder}
  DEPENDS workload build-image init work
  COMMENT "Making the Linux guest")
add_custom_target(linux-guest DEPENDS ${folder}/root.raw)
