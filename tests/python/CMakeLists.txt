# The interpreter cannot load a library that was built with a sanitizer.
if(RANGEFS_SANITIZERS)
  return()
endif()

foreach(name client processes install live_page)
  add_test(NAME python.${name}
           COMMAND ${RANGEFS_ISOLATE}
                   /usr/bin/python3 -B -m pytest -q --tb=short -p no:cacheprovider
                   ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(python.${name} PROPERTIES LABELS python TIMEOUT 600 ENVIRONMENT
      "PYTHONPATH=${PROJECT_BINARY_DIR}/python;RANGEFS_BUILD_DIRECTORY=${PROJECT_BINARY_DIR}")
endforeach()
