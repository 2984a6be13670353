// Marks the checks that an open bug makes fail.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>

namespace headwater {

// At least one EXPECT in `checks` must fail, so the test fails once the bug is fixed. It also fails
// for a crash, for an ASSERT in `checks`, and for any failure outside them.
template <typename Checks>
void KnownBug(const Checks& checks) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter catcher(&results);
    checks();
  }
  bool shown = false;
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (result.fatally_failed()) ADD_FAILURE() << result;
    if (!result.nonfatally_failed()) continue;
    shown = true;
    std::cout << "As the known bug has it: " << result;
  }
  if (!shown) ADD_FAILURE() << "the known bug no longer shows; make this an ordinary test";
}

}  // namespace headwater
