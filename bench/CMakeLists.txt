add_executable(bench-simulated-racks control_plane/racks.cc)
target_link_libraries(bench-simulated-racks simulated_racks CLI11::CLI11)
