# The parts of the emulated KVM host. They are not in the default build, since they are downloaded.
set(folder ${CMAKE_BINARY_DIR}/lib/gangway-lab/kvm)
foreach(part emulator 6.12)
  add_custom_command(
    OUTPUT ${folder}/${part}/usr
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/fetch ${folder} ${part}
    COMMENT "Fetching the emulated KVM host's ${part}")
endforeach()

# It runs inside the emulator, so it is never built with a sanitizer.
set_directory_properties(PROPERTIES LINK_OPTIONS "-fuse-ld=mold;LINKER:--as-needed")
add_library(slow_clock MODULE slow_clock.cc)
target_compile_options(slow_clock PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
set_target_properties(slow_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${folder})

add_custom_target(kvm-host DEPENDS slow_clock ${folder}/emulator/usr ${folder}/6.12/usr)
