# cmake -DOUT=FILE -P Commit.cmake: writes the one source file that names the commit, if that has changed.

set(commit "$Format:%H$")  # `git archive` fills this in.
get_filename_component(root ${CMAKE_CURRENT_LIST_DIR} DIRECTORY)
if(NOT commit MATCHES "^[0-9a-f]+$" AND EXISTS ${root}/.git)
  set(git git -C ${root} --no-optional-locks)
  execute_process(COMMAND ${git} rev-parse HEAD OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
  execute_process(COMMAND ${git} status --porcelain --untracked-files=no OUTPUT_VARIABLE changes ERROR_QUIET)
endif()

if(commit MATCHES "^[0-9a-f]+$")
  string(SUBSTRING ${commit} 0 12 commit)
else()
  set(commit unknown)
endif()
if(changes)
  string(APPEND commit -modified)
endif()
file(CONFIGURE OUTPUT ${OUT} CONTENT "namespace headwater {\nconst char* Commit() { return \"${commit}\"; }\n}\n")
