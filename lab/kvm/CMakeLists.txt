# The kernel of the emulated KVM host. Not part of the default build, since it is downloaded.
set(kernel ${CMAKE_BINARY_DIR}/lib/gangway-lab/kernels/6.12)
add_custom_command(
  OUTPUT ${kernel}.done
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/fetch-kernel 6.12 ${kernel}
  COMMAND ${CMAKE_COMMAND} -E touch ${kernel}.done
  DEPENDS fetch-kernel
  COMMENT "Fetching the emulated KVM host's kernel")
add_custom_target(kvm-host DEPENDS ${kernel}.done)
