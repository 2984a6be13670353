find_library(PROMETHEUS_CORE prometheus-cpp-core REQUIRED)
find_library(MICROHTTPD microhttpd REQUIRED)
headwater_library(monitor LINK hw_base hw_leader hw_net nlohmann_json::nlohmann_json ${PROMETHEUS_CORE} ${MICROHTTPD})

# The page's files become string literals, so that the program needs nothing beside it.
foreach(kind html css js)
  file(READ page/page.${kind} PAGE_${kind})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/page.${kind})
endforeach()
configure_file(page/page_files.h.in ${PROJECT_BINARY_DIR}/generated/monitor/page_files.h @ONLY)
