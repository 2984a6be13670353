#include "region/applicant.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/convert.h"
#include "base/dtypes.h"
#include "base/try.h"

namespace headwater::regional {
namespace {

// A site awaits a few deltas of each hub process that it has outlived.
constexpr std::size_t kLongestRefusalBytes = 1000;
constexpr int kMostAwaited = 65'536;

template <typename... Args>
Error Refuse(fmt::format_string<Args...> format, Args&&... args) {
  return {ErrorCode::kRefused, fmt::format(format, std::forward<Args>(args)...)};
}

Status CheckIdentity(const proto::Hello& hello, const Identity& credential,
                     const std::string& region) {
  if (!IsSiteName(hello.name())) {
    return Refuse("a site's name must have 1 to {} bytes and no control characters",
                  kMaxSiteNameBytes);
  }
  HW_TRY(CheckCredential(credential, region, hello.name()));
  if (hello.ranks() > kMaxRanks || hello.rank() >= hello.ranks()) {
    return Refuse("rank {} of {} is not valid: ranks count from 0, and a site has 1 to {}",
                  hello.rank(), hello.ranks(), kMaxRanks);
  }
  if (hello.session() == 0) return Refuse("the hello has no session");
  return {};
}

}  // namespace

bool IsSiteName(const std::string& name) {
  return !name.empty() && name.size() <= kMaxSiteNameBytes &&
         std::ranges::none_of(name, [](unsigned char letter) { return letter < ' '; });
}

Status CheckCredential(const Identity& credential, const std::string& region,
                       const std::string& name) {
  if (credential.role != Role::kSite) {
    return Refuse("this credential is for {}, not a site's; get one with `headwater issue`",
                  credential.Holder());
  }
  if (credential.region != region) {
    return Refuse(R"(this credential is for region "{}", and this is the hub of "{}")",
                  credential.region, region);
  }
  if (credential.name != name) {
    return Refuse(R"(this credential is for site "{}", not "{}": leave the name out, or get its )"
                  "own with `headwater issue`",
                  credential.name, name);
  }
  return {};
}

Result<Applicant> ReadHello(const proto::Hello& hello, const Identity& credential,
                            const std::string& region) {
  if (Status status = CheckIdentity(hello, credential, region); !status.ok()) return status.error();
  Result<Layout> layout = Layout::Of(FromProto(hello.model()));
  if (!layout.ok()) return layout.error();
  Result<Share> holds = FromProto(hello.holds(), layout->values());
  if (!holds.ok()) return holds.error();

  Applicant applicant{.name = hello.name(),
                      .rank = hello.rank(),
                      .ranks = hello.ranks(),
                      .session = hello.session(),
                      .layout = std::make_shared<const Layout>(*std::move(layout)),
                      .holds = *std::move(holds),
                      .last_receipt = hello.last_receipt(),
                      .unanswered = hello.unanswered(),
                      .incarnation = hello.incarnation(),
                      .launch = hello.launch()};
  applicant.credential = credential;
  applicant.recipe = hello.recipe();
  for (const TensorSpec& tensor : applicant.layout->tensors())
    applicant.types.push_back(tensor.dtype);
  applicant.fp32_tensors = CountFp32(applicant.layout->tensors());
  if (hello.awaits_size() + hello.unanswered().first_updates_size() > kMostAwaited) {
    return Refuse("a site may await the verdicts on at most {} deltas", kMostAwaited);
  }
  for (const proto::DeltaId& delta : hello.awaits()) applicant.awaits.push_back(FromProto(delta));
  if (hello.has_refused_before()) applicant.newest.push_back(hello.refused_before());
  if (hello.has_newest()) applicant.newest.push_back(hello.newest());
  for (const proto::NewestUpdate& update : applicant.newest) {
    if (update.refusal().size() > kLongestRefusalBytes)
      return Refuse("the hello's refusal has over {} bytes", kLongestRefusalBytes);
  }
  if (hello.has_newest_seen()) applicant.newest_seen = FromProto(hello.newest_seen());
  if (hello.has_weights() && hello.ranks() == 1) applicant.weights = FromProto(hello.weights());
  if (hello.has_portions_of()) {
    applicant.portions_of = {.hub_nonce = hello.portions_of().hub_nonce(),
                             .round = hello.portions_of().round()};
    applicant.held_portions = hello.held_portions();
    applicant.patched_stripes = hello.patched_stripes();
  }
  if (hello.has_held()) {
    const proto::ModelLabel& held = hello.held();
    if (!std::isfinite(held.progress().steps())) return Refuse("the hello's progress isn't finite");
    applicant.held = {FromProto(held.version()), held.hub_nonce(), held.round(),
                      FromProto(held.progress()), held.earlier_rounds()};
    applicant.unlike_stripes = hello.unlike_stripes();
    if (hello.upload_seconds() > 0) applicant.upload_s = hello.upload_seconds();
    if (!applicant.newest_seen || applicant.newest_seen->number < held.version().number()) {
      applicant.newest_seen = applicant.held->version;
    }
  }
  return applicant;
}

}  // namespace headwater::regional
