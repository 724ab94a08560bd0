# fuzz_test runs every target on seeded random input with any compiler. With Clang and
# RANGEFS_SANITIZERS containing fuzzer-no-link, each target is also a libFuzzer program.
add_library(rangefs_fuzz_targets STATIC acl_target.cpp decoder_target.cpp log_target.cpp server_target.cpp)
target_include_directories(rangefs_fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rangefs_fuzz_targets PUBLIC rangefs_state rangefs_memory_disk)

add_subdirectory(seeded)

if(RANGEFS_SANITIZERS MATCHES "fuzzer-no-link")
  foreach(name acls decoders framing log server)
    add_executable(fuzz_${name} libfuzzer_entry.cpp)
    target_compile_definitions(fuzz_${name} PRIVATE RANGEFS_FUZZ_TARGET=fuzz_${name})
    target_link_libraries(fuzz_${name} PRIVATE rangefs_fuzz_targets -fsanitize=fuzzer)
  endforeach()
endif()
