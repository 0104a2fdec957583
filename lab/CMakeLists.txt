# The lab's programs.
add_subdirectory(guest)
add_subdirectory(linux)
add_subdirectory(kvm)

add_executable(gangway-slow-sync slow_sync.cc)

# gangway-lab is the Python package gangway_lab, zipped into one file.
file(GLOB_RECURSE lab_sources CONFIGURE_DEPENDS gangway_lab/*.py)
set(staging ${CMAKE_CURRENT_BINARY_DIR}/zipapp)
set(lab_program ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/gangway-lab)
add_custom_command(
  OUTPUT ${lab_program}
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${staging}
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${CMAKE_CURRENT_SOURCE_DIR}/gangway_lab ${staging}/gangway_lab
  COMMAND /usr/bin/python3 -m zipapp ${staging} --main gangway_lab.cli:main --python /usr/bin/python3
          --output ${staging}.pyz
  COMMAND chmod 755 ${staging}.pyz
  COMMAND ${CMAKE_COMMAND} -E rename ${staging}.pyz ${lab_program}
  DEPENDS ${lab_sources}
  COMMENT "Zipping gangway-lab")
add_custom_target(gangway-lab ALL DEPENDS ${lab_program})
