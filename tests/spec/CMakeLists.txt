# spec_test(NAME holds|fails [-DSWITCH...])
# It searches the model that `model` names.
function(spec_test name)
  add_test(NAME spec.${name} COMMAND ${PROJECT_SOURCE_DIR}/spec/check.sh ${ARGN})
  set_tests_properties(spec.${name} PROPERTIES TIMEOUT 300 ENVIRONMENT MODEL=${model})
endfunction()

set(model agreement)
spec_test(two_leaders_and_a_restart holds -DBALLOTS=2 -DRESTARTS=1)
spec_test(two_restarts holds -DBALLOTS=1 -DRESTARTS=2)

foreach(switch TRUST_DISK NO_CRASH_VECTORS ONE_ROUND PLAIN_MAJORITY NO_PAYLOAD EARLY_COUNTER)
  spec_test(fails_with_${switch} fails -DBALLOTS=1 -DRESTARTS=2 -D${switch})
endforeach()
spec_test(fails_with_COUNT_BLANK fails -DBALLOTS=1 -DRESTARTS=2 -DONLY_WIPES -DCOUNT_BLANK)
spec_test(fails_with_KEEP_OLD_BALLOT fails -DBALLOTS=4 -DRESTARTS=0 -DKEEP_OLD_BALLOT)

set(model takeover)
spec_test(two_takeovers holds -DSTARTS=2)
spec_test(two_takeovers_by_old_disks holds -DSTARTS=2 -DOLD_SPARES)
spec_test(fails_with_NO_TENURES fails -DSTARTS=2 -DOLD_SPARES -DNO_TENURES)
spec_test(fails_with_SMALL_CLAIM fails -DN=4 -DSTARTS=2 -DSMALL_CLAIM)

set(model vouch)
spec_test(vouched_for_by_workers holds -DWRITES=4)
foreach(switch ANY_WITNESS NO_WAIT KEEP_STAMP KEEP_ON_TAKEOVER)
  spec_test(fails_with_${switch} fails -D${switch})
endforeach()
