# The interpreter cannot load a library that was built with a sanitizer.
if(RANGEFS_SANITIZERS)
  return()
endif()

foreach(seed 1 2)
  add_test(NAME procedures.seed_${seed}
           COMMAND ${RANGEFS_ISOLATE}
                   /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_procedures.py --seed ${seed}
                   --build-directory ${PROJECT_BINARY_DIR})
  set_tests_properties(procedures.seed_${seed}
                       PROPERTIES LABELS procedures COST 150 TIMEOUT 600 SKIP_RETURN_CODE 77)
endforeach()
