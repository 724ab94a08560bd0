# Writes the file that defines kProductVersion and kRevision, unless it is current. Runs in every build.
# Inputs: source_directory, output_file, version.

# In an archive, git has replaced the placeholder of this file by the commit.
file(STRINGS ${source_directory}/cmake/revision.txt revision)
if(revision MATCHES "Format")
  set(revision "")
  if(EXISTS ${source_directory}/.git)
    execute_process(COMMAND git rev-parse --short=10 HEAD WORKING_DIRECTORY ${source_directory}
                    OUTPUT_VARIABLE revision OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
    execute_process(COMMAND git --no-optional-locks diff-index --patch HEAD
                    WORKING_DIRECTORY ${source_directory} OUTPUT_VARIABLE changes ERROR_QUIET)
  endif()
  if(NOT revision)
    set(revision unknown)
  elseif(NOT changes STREQUAL "")
    string(SHA256 digest "${changes}")
    string(SUBSTRING ${digest} 0 8 digest)
    string(APPEND revision "-modified-${digest}")
  endif()
endif()

file(CONFIGURE OUTPUT ${output_file} CONTENT [[
#include "version/version.h"

const char* const rangefs::kProductVersion = "@version@";
const char* const rangefs::kRevision = "@revision@";
]] @ONLY)
