file(GLOB protos CONFIGURE_DEPENDS RELATIVE ${CMAKE_SOURCE_DIR} *.proto)
set(generated ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
list(TRANSFORM protos REPLACE "(.*)\\.proto" "${generated}/\\1.pb.cc" OUTPUT_VARIABLE sources)
list(TRANSFORM protos REPLACE "(.*)\\.proto" "${generated}/\\1.pb.h" OUTPUT_VARIABLE headers)
list(TRANSFORM protos PREPEND ${CMAKE_SOURCE_DIR}/ OUTPUT_VARIABLE inputs)
add_custom_command(OUTPUT ${sources} ${headers} DEPENDS ${inputs}
                   COMMAND protobuf::protoc --cpp_out ${generated} ${protos}
                   WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})

add_library(gangway_proto STATIC ${sources})
target_include_directories(gangway_proto SYSTEM PUBLIC ${generated})
target_link_libraries(gangway_proto PUBLIC protobuf::libprotobuf)
target_compile_options(gangway_proto PRIVATE -w)
