# Writes the commit of the sources in ROOT to OUTPUT as a string literal, and leaves that file alone if it is right.

# `git archive` fills this in.
set(commit "$Format:%h$")
if(NOT commit MATCHES "^[0-9a-f]+$")
  execute_process(COMMAND git --no-optional-locks --git-dir=.git describe --always --dirty --exclude=*
                  WORKING_DIRECTORY ${ROOT} OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
endif()
if(commit STREQUAL "")
  set(commit unknown)
endif()
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT "\"${commit}\"\n")
