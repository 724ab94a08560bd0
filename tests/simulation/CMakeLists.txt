# The model does not depend on the build options, so sanitizer builds skip it.
if(NOT RANGEFS_SANITIZERS)
  add_test(NAME spin_models COMMAND ${PROJECT_SOURCE_DIR}/spec/check)
  set_tests_properties(spin_models PROPERTIES LABELS spec TIMEOUT 900)
endif()
