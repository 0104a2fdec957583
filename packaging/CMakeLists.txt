# What is installed, and the Debian package and the RPM that `make package` makes of it.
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
install(FILES alerts.yml dashboard.json ansible/fleet.yml DESTINATION share/gangway)
# Ansible looks for roles there by default.
install(DIRECTORY ansible/gangway DESTINATION share/ansible/roles USE_SOURCE_PERMISSIONS)
install(DIRECTORY DESTINATION /etc/gangway)
install(FILES debian/copyright ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION share/doc/gangway)

set(CPACK_GENERATOR DEB RPM)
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

set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_LICENSE "Apache-2.0 AND BSD-2-Clause AND BSD-3-Clause AND MIT")
set(CPACK_RPM_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_RPM_PACKAGE_RELOCATABLE OFF)
set(CPACK_RPM_PACKAGE_REQUIRES_POST systemd)
# Other packages own these folders, and rpm refuses a second owner with other permissions.
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION
    /usr/lib/systemd /usr/lib/systemd/system /usr/lib/sysusers.d /usr/share/man /usr/share/man/man1
    /usr/share/man/man8 /usr/share/bash-completion /usr/share/bash-completion/completions)
# The scripts are Debian's. The first line gives them Debian's word for rpm's count of installed versions.
function(rpm_script variable script first_line)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS debian/${script})
  file(READ debian/${script} text)
  file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/rpm/${script} "${first_line}\n${text}")
  set(CPACK_RPM_${variable}_SCRIPT_FILE ${CMAKE_CURRENT_BINARY_DIR}/rpm/${script} PARENT_SCOPE)
endfunction()
rpm_script(POST_INSTALL postinst "set -- configure")
rpm_script(PRE_UNINSTALL prerm "[ $1 != 0 ] || set -- remove")
rpm_script(POST_UNINSTALL postrm "[ $1 != 0 ] || set -- remove")
include(CPack)
