headwater_add_folders(lab)

# The lab's own wheel, which lab/pyproject.toml describes.
if(SKBUILD)
  set(programs headwater-disk headwater-eval headwater-observer headwater-site headwater-wan)
  add_custom_target(lab-wheel DEPENDS ${programs})
  install(TARGETS ${programs} DESTINATION headwater_lab/bin COMPONENT lab-wheel)
  install(FILES ${PROJECT_BINARY_DIR}/share/corpus.txt DESTINATION headwater_lab/share COMPONENT lab-wheel)
endif()
