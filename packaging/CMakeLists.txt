# What is installed, and the Debian package that `make package` makes of it.
set(manuals ${CMAKE_CURRENT_BINARY_DIR}/share)
install(CODE "execute_process(COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/make-manuals
              ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${manuals} COMMAND_ERROR_IS_FATAL ANY)")
install(CODE "execute_process(COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/make-documents
              ${manuals}/doc/gangway COMMAND_ERROR_IS_FATAL ANY)")
install(DIRECTORY ${manuals}/ DESTINATION share)
install(TARGETS gangway gangwayd)
# Nova loads a driver only from its own package.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/nova-driver/gangway_nova/
        DESTINATION lib/python3/dist-packages/nova/virt/gangway PATTERN __pycache__ EXCLUDE)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES gangway.sysusers DESTINATION lib/sysusers.d RENAME gangway.conf)
install(DIRECTORY examples/ DESTINATION share/gangway)
install(FILES alerts.yml DESTINATION share/gangway)
install(DIRECTORY DESTINATION /etc/gangway)
install(FILES debian/copyright DESTINATION share/doc/gangway)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${CMAKE_BINARY_DIR})
set(CPACK_PACKAGE_CONTACT "The Gangway authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "empties racks of running virtual machines")
set(CPACK_PACKAGE_DESCRIPTION
    "Gangway moves all of a rack's libvirt domains at once, sends each distinct page into a
destination rack only once, and stays under a cap on the core network.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers")
# Control hosts need the first. Hosts with guests have the others already.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, libvirt-daemon-system, qemu-system-x86, qemu-utils")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/postrm)
include(CPack)
