headwater_library(sim FOLDERS life LINK hw_hub hw_head hw_region hw_client)
target_include_directories(hw_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
# The functions that bad_memory.cc stands in for, as the linker names them.
set(digest_of _ZN9headwater8DigestOfESt4spanIKSt4byteLm18446744073709551615EE)
set(outer_step _ZN9headwater9OuterStepESt4spanIKfLm18446744073709551615EEffS0_IfLm18446744073709551615EES3_f)
set_source_files_properties(bad_memory.cc PROPERTIES COMPILE_DEFINITIONS
                            "DIGEST_OF=\"${digest_of}\";OUTER_STEP=\"${outer_step}\"")
target_link_options(hw_sim INTERFACE
                    LINKER:--wrap=${digest_of},--wrap=${outer_step},--undefined=__wrap_${digest_of})
add_executable(headwater-sim main.cc)
target_link_libraries(headwater-sim PRIVATE hw_sim CLI11::CLI11)

add_test(NAME sim.agreement COMMAND headwater-sim --kind agreement --seeds 1..3000 --jobs 2)
add_test(NAME sim.hubs COMMAND headwater-sim --kind hubs --seeds 1..1000 --jobs 2)
add_test(NAME sim.stripes COMMAND headwater-sim --kind stripes --seeds 1..300 --jobs 2)
add_test(NAME sim.sites COMMAND headwater-sim --kind sites --seeds 1..150 --jobs 2)
add_test(NAME sim.thefts COMMAND headwater-sim --kind thefts --seeds 1..60 --jobs 2)
add_test(NAME sim.spares.agreement
         COMMAND headwater-sim --kind agreement --spares --seeds 1..3000 --jobs 2)
add_test(NAME sim.spares.vouching
         COMMAND headwater-sim --kind agreement --spares --vouching --seeds 1..4000 --jobs 2)
add_test(NAME sim.copies.vouching
         COMMAND headwater-sim --kind agreement --spares --copies --vouching --seeds 1..2000 --jobs 2)
add_test(NAME sim.copies.stripes
         COMMAND headwater-sim --kind stripes --spares --copies --seeds 1..100 --jobs 2)
add_test(NAME sim.spares.hubs COMMAND headwater-sim --kind hubs --spares --seeds 1..300 --jobs 2)
add_test(NAME sim.spares.stripes
         COMMAND headwater-sim --kind stripes --spares --seeds 1..200 --jobs 2)
add_test(NAME sim.spares.sites COMMAND headwater-sim --kind sites --spares --seeds 1..100 --jobs 2)
add_test(NAME sim.data COMMAND headwater-sim --kind data --seeds 1..150 --jobs 2)
add_test(NAME sim.spares.data COMMAND headwater-sim --kind data --spares --seeds 1..100 --jobs 2)
add_test(NAME sim.rot.hubs COMMAND headwater-sim --kind hubs --rot --seeds 1..100 --jobs 2)
add_test(NAME sim.rot.stripes COMMAND headwater-sim --kind stripes --rot --seeds 1..30 --jobs 2)
add_test(NAME sim.uneven COMMAND headwater-sim --kind hubs --uneven --seeds 1..60 --jobs 2)
add_test(NAME sim.placement COMMAND headwater-sim --kind placement --seeds 1..300 --jobs 2)
add_test(NAME sim.life COMMAND headwater-sim --kind life --seeds 1..2000 --jobs 2)
set_tests_properties(sim.life sim.placement sim.uneven sim.sites sim.rot.hubs sim.rot.stripes sim.agreement sim.hubs sim.stripes sim.spares.agreement sim.spares.hubs
                     sim.copies.vouching sim.copies.stripes
                     sim.thefts sim.data sim.spares.data sim.spares.stripes sim.spares.sites sim.spares.vouching PROPERTIES PROCESSORS 2 TIMEOUT 1200)
function(voters_test name seeds)
  add_test(NAME sim.voters.${name} COMMAND headwater-sim --voters --seeds 1..${seeds} --jobs 2 ${ARGN})
  set_tests_properties(sim.voters.${name} PROPERTIES PROCESSORS 2 TIMEOUT 1200)
endfunction()
voters_test(agreement 2000 --kind agreement)
voters_test(spares 1000 --kind agreement --spares --copies --vouching)
voters_test(hubs 100 --kind hubs)
voters_test(stripes 30 --kind stripes --spares)
voters_test(data 20 --kind data)
add_subdirectory(checks)
