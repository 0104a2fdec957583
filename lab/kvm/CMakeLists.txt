# The parts of the emulated KVM host. They are not in the default build, since they are downloaded.
set(folder ${CMAKE_BINARY_DIR}/lib/gangway-lab/kvm)
foreach(part emulator 6.12)
  add_custom_command(
    OUTPUT ${folder}/${part}/usr
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/fetch ${folder} ${part}
    COMMENT "Fetching the emulated KVM host's ${part}")
endforeach()
add_custom_target(kvm-host DEPENDS ${folder}/emulator/usr ${folder}/6.12/usr)
