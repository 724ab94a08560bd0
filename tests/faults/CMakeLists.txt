# The scripts load the library into Python, which cannot load one that was built with a sanitizer.
if(RANGEFS_SANITIZERS)
  return()
endif()

# The cases need the previous release, so CTest runs them only with -C faults.
file(GLOB case_files CONFIGURE_DEPENDS cases/*.txt)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${case_files})
foreach(case_file IN LISTS case_files)
  file(STRINGS ${case_file} cases REGEX "^[^#]")
  foreach(case IN LISTS cases)
    if(NOT case MATCHES "^([0-9.]+) (open|limit|fixed) (slow |timed |load )?(.+)$")
      message(FATAL_ERROR "${case_file}: '${case}' is not 'ID STATE [MARK] SCRIPT [OPTION...]'")
    endif()
    string(STRIP "${CMAKE_MATCH_3}" mark)
    string(REPLACE " " "" name "faults.${CMAKE_MATCH_1}.${CMAKE_MATCH_4}")
    add_test(NAME ${name} CONFIGURATIONS faults
             COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --verbose
                     --build-directory ${PROJECT_BINARY_DIR} "${CMAKE_MATCH_4}")
    set_property(TEST ${name} PROPERTY LABELS faults ${mark})
    if(mark)
      set_property(TEST ${name} PROPERTY COST 100)
    endif()
  endforeach()
endforeach()

# Runs each suite on a group that starts with the previous release.
foreach(suite RollingUpgradeTest SnapshotUpgradeTest)
  set(name faults.upgrade.${suite})
  add_test(NAME ${name} CONFIGURATIONS faults
           COMMAND ${RANGEFS_ISOLATE} $<TARGET_FILE:replication_test> --gtest_filter=*${suite}.*)
  set_tests_properties(${name} PROPERTIES LABELS faults TIMEOUT 600 ENVIRONMENT
      RANGEFS_PREVIOUS_PROGRAM=${PROJECT_SOURCE_DIR}/build/releases/0.5.0/build/rangefs)
endforeach()
