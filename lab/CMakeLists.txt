# The lab's programs.
add_subdirectory(guest)
