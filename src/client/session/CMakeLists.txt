rangefs_add_library(client_session rangefs_wire absl::btree)
set_source_files_properties(session_setup.cpp PROPERTIES COMPILE_DEFINITIONS
                            "RANGEFS_NAME_AND_VERSION=\"${PROJECT_NAME} ${PROJECT_VERSION}\"")
