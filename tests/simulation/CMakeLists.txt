add_subdirectory(model)
add_subdirectory(scenarios)
rangefs_add_test(simulation rangefs_simulation_model)

add_executable(rangefs-simulator runner/main.cpp)
target_link_libraries(rangefs-simulator PRIVATE rangefs_simulation_model)

# The Spin models do not depend on the build options, so sanitizer builds skip them.
if(NOT RANGEFS_SANITIZERS)
  add_test(NAME spin_models COMMAND ${PROJECT_SOURCE_DIR}/spec/check)
  set_tests_properties(spin_models PROPERTIES LABELS spec TIMEOUT 900)
endif()
