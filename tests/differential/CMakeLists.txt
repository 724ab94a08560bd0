# The interpreter cannot load a library that was built with a sanitizer.
if(RANGEFS_SANITIZERS)
  set(options --library-count 0)
endif()

foreach(run single:1 single:2 group:3 single:4:acls group:5:acls)
  string(REPLACE ":" ";" topology_and_seed ${run})
  list(POP_FRONT topology_and_seed topology seed with_acls)
  if(with_acls)
    set(steps --step-count 1200)
  else()
    set(steps --step-count 1800 --without use_acls use_attributes)
  endif()
  add_test(NAME differential.${topology}_${seed}
           COMMAND ${RANGEFS_ISOLATE}
                   /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_differential.py ${topology}
                   --seed ${seed} ${steps} --build-directory ${PROJECT_BINARY_DIR} ${options})
  set_tests_properties(differential.${topology}_${seed}
                       PROPERTIES LABELS differential TIMEOUT 600 SKIP_RETURN_CODE 77)
endforeach()
