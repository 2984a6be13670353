file(GLOB protos CONFIGURE_DEPENDS *.proto)
# A process has one table of protobuf files, so ours are named headwater/proto/*.proto.
set(generated ${PROJECT_BINARY_DIR}/generated)
set(sources)
foreach(proto ${protos})
  get_filename_component(name ${proto} NAME_WE)
  add_custom_command(
    OUTPUT ${generated}/headwater/proto/${name}.pb.cc ${generated}/headwater/proto/${name}.pb.h
    COMMAND ${CMAKE_COMMAND} -E make_directory ${generated}
    COMMAND protobuf::protoc -I headwater=${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} ${proto}
    DEPENDS ${protos})
  list(APPEND sources ${generated}/headwater/proto/${name}.pb.cc)
endforeach()
add_library(hw_proto STATIC ${sources})
target_include_directories(hw_proto SYSTEM PUBLIC ${generated} ${generated}/headwater)
target_link_libraries(hw_proto PUBLIC protobuf::libprotobuf)
