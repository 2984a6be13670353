#include "region/applicant.h"

#include <gtest/gtest.h>

#include "base/convert.h"

namespace headwater::regional {
namespace {

TEST(Applicant, BringsItsPeersTheRefusalOfTheUpdateBeforeItsNewest) {
  proto::Hello hello;
  hello.set_name("site");
  hello.set_ranks(2);
  hello.set_session(1);
  *hello.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {8}}});
  hello.mutable_refused_before()->set_refusal("NaN");
  hello.mutable_newest()->set_steps_before(4);
  const auto applicant =
      ReadHello(hello, {.role = Role::kSite, .region = "oslo", .name = "site"}, "oslo");
  ASSERT_TRUE(applicant.ok());
  ASSERT_EQ(applicant->newest.size(), 2);
  EXPECT_EQ(applicant->newest[0].refusal(), "NaN");
  EXPECT_EQ(applicant->newest[1].steps_before(), 4);
}

}  // namespace
}  // namespace headwater::regional
