#include "work/figures.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

bool AreFit(const std::vector<std::string>& names) {
  proto::Evaluation evaluation;
  for (const std::string& name : names) evaluation.add_figures()->set_name(name);
  return CheckFigures(evaluation).ok();
}

TEST(Figures, NamesAreShortPrintableTextAndDiffer) {
  EXPECT_TRUE(AreFit({"loss", "pass@1 \"hard\" it's \\", "損失/größe", std::string(64, 'a')}));
  EXPECT_FALSE(AreFit({"loss", "loss"}));
  EXPECT_FALSE(AreFit({std::string(65, 'a')}));
  EXPECT_FALSE(AreFit({"ééééééééééééééééééééééééééééééééé"}));  // The error cuts its last in half.
  for (const char* name :
       {"", "a\nb", "\x1b[2J", "\xff", "half \xc3", "half \xf0\x9f", "\xed\xa0\x80"})
    EXPECT_FALSE(AreFit({name}));
}

}  // namespace
}  // namespace headwater
